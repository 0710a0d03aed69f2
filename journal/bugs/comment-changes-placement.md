# comment-changes-placement: two forms of comment changed a node's labels in silence

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With `host = box1;first node` and `host = box1#second node`, shards had two copies on one machine. And a `;` comment that ended in a backslash swallowed the next line.

**Cause.** A mark inside a word was kept, for `rack#1`, though the manual says that it begins a comment. Only `#` comments had their backslashes guarded.

**Fix.** In a label, a mark that words follow begins a comment. One that a single word follows, as in `rack#a`, could be either, so it is refused. Backslashes are guarded after every mark that stands beside a space.

**Test.** `ConfigFileTest.aCommentNeitherJoinsALabelNorSwallowsTheNextLine`.

**Cost.** A label such as `rack#a` now needs the quotes that the manual asks for.
