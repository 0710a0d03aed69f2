# config-file-forms: a comment after `host` put three copies on one rack, and one after `data` started an empty node

**Status.** Fixed.

**Found by** trying the product as a new user would.

**How it showed.** `host = rack1  # shelf 2` gave each node a label of its own, and `status` said that all was well. `data = /var/lib/dw  # fast`, or the same in quotes, made a new
directory of that name. With `seeds = a, b, c` the nodes ran and could not be founded. A byte order mark gave an unknown setting that looked like a known one.

**Cause.** The file was read as Java's properties, which have no quotes and no comments after a value. Free text has no wrong form, so nothing objected.

**Fix.** `Setting` reads a value as it was meant, or refuses it. `SeedList` does so for every list of seeds, `CredentialTexts` for tokens and digests, and `Arguments` for paths.
`DataDirectory` keeps a node on the directory that the old reading made, if its data is there, and refuses to start empty beside one.

| option | |
|---|---|
| TOML or HOCON, from a library | Both need quotes around `10.0.0.1:7400`, so every file that works would stop. On paper |
| Refuse every `#` and quote | Safe, but it turns away files whose meaning is plain, and nodes that run today. On paper |
| Refuse a name that is set twice | A line that is appended to override another works today. So the last still counts, with a warning; `data` is guarded, and single seeds add up |
| Take every ` #` for a comment | `rack #1` and `rack #2` would become one label. A number after the mark stays in a `host` |
| Decode UTF-16 | It never worked, and the error now says what to do |

**Tests.** `ConfigFileTest`, `CredentialTextsTest` and `ArgumentsTest`.

**Cost.** A few forms that were taken without a word are now refused, such as `memory = 6144` and `host = $HOSTNAME`. A node whose label loses a comment may share a host with others,
which `status` then says.
