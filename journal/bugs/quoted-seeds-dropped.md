# quoted-seeds-dropped: if quoted seeds were separated by semicolons, all but the first were silently dropped

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**Cause.** `Setting` read a line of seeds as it read any other, and took a semicolon after a closing quote for a comment. The list's own parser saw only what was left.
So `a:1; b; c:3` lost two seeds as well. And Spring split a list at its commas before the parser saw it, so a list in brackets was refused there alone.

**Fix.** `SeedList` reads every list, and decides where a file's comment begins. What could be either a seed or a comment is refused, with both corrections.

**Tests.** `ConfigFileTest.seedsMayBeListedInAnyUsualWay` and `whatMayBeEitherASeedOrACommentIsRefusedWithBothCorrections`, `OptionsTest`, `PropertiesTest`.

**Cost.** A line such as `seeds = "a:1,b:2" ; c:3` no longer starts a node, even if the last part was meant as a comment.
A last word with no port, digit or dot, as in `a:1; b:2; production`, is still a comment, since files like that were read rightly.
