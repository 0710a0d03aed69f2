# comment-changes-placement: two forms of comment changed a node's labels in silence

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With `host = box1;first node` and `host = box1#second node`, shards had two copies on one machine. And a `;` comment that ended in a backslash swallowed the next line.

**Cause.** A mark inside a word was kept, for `rack#1`, though the manual says that it begins a comment. Only `#` comments had their backslashes guarded.

**Fix.** A mark inside a label is refused unless only a number follows it. Backslashes are guarded after every mark that stands beside a space, but for a semicolon between seeds.

An independent check found three faults in the first attempt, which took a mark with several words after it for a comment. That made one zone of `dc#east hall` and `dc#west hall`. It missed `box1;1st node`. And its guard broke a list of seeds that was continued after a semicolon.

The scripts that showed it can no longer run, since their nodes refuse to start.

**Test.** `ConfigFileTest.aCommentNeitherJoinsALabelNorSwallowsTheNextLine`.

**Cost.** A label such as `rack#a` now needs the quotes that the manual asks for.
