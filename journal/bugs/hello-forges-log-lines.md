# hello-forges-log-lines: a program could write lines of its own in a node's log, and a root's name could drive a terminal

**Status.** Fixed in 0.3.0. The second half was found as root-name-drives-terminal.

**Found by** an independent check of guards and bad input, at `6d3f2db9`.

**Cause.** A link was named by what its hello advertised, whatever its role. `status` printed problems and notices, and `spread` the names of maps, as they were.

**Fix.** The log's own pattern turns every control character of a message into `?`, so no caller has to remember. A program's link is named by its socket's address. `status` and `spread` print through the filter that tables use.

**What is left.** `scan` leaves DEL and U+0080 to U+009F unescaped, as JSON allows.

**Tests.** `LogsTest.aMessageIsOneLineOfPlainTextWhateverItQuotes`, and `SpreadTest`, whose map now has an escape and a line break in its name.

**Cost.** A regular expression for each line, on the log's own thread.
