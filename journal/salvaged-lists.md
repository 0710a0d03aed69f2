# Salvaged lists

**Decision.** A list from before a salvage is repaired once, when it is opened, and before the program keeps any of its links. No other call on a list knows of losses.

## The problem

A list relies on two things: a link never changes, and every page before the end is full. A salvage breaks both. [The first fix](bugs/lost-page-stops-list.md) let each call that met a lost page guess what it had been, in one of three modes.
The next check found three bugs in that: [a list that grew](bugs/salvaged-list-grows.md), [a lost page past the end](bugs/lost-next-page-stops-batches.md), and [a middle page that could never be written](bugs/lost-middle-page-for-good.md).
Writing the tests showed a fourth. A page that had gone back, behind a header whose hint lagged, ended the list there and hid the later pages.

## Options

- **Mend each guess.** A middle page can't be replaced by a call, since other programs keep the dead link. Not built.
- **Have `salvage` repair lists.** It finds only those with names, and converted data has had its losses already. Not built.
- **Repair at `open`.** Chosen. A salvage ends every program, so every link that is kept afterwards has come through an `open`.

## How it works

`ListRepair` has the rules. It goes from the last page to the first, so one pass is enough: when it comes to a page, it has seen all that could show the list to be longer. The pages of a branch are asked at once.

A lost branch is replaced by a branch whose links are the dead reference, and these are then repaired as lost pages. So each step leaves a list that the next opener understands, and one that dies needs no undoing.

Openers race, and the first to finish appends while others are still looking. A link is changed by compare-and-set against the dead reference, which fails once anybody has repaired it. Nobody appends past a dead link, so whoever wins has the original end.
Filling a page up is a blind write, of the count that the page has anyway if appends have gone past it.

## What the first design lacked

- **A note that it is done.** Without one, every `open` for ever would read every page, and would fail while any of their shards was away. The header gains a fourth long, the era of its repair. The last release takes such a header for no list,
  so it is written only under protocol 11. Another loss raises the era, and so calls for another repair.
- **Heaps that take no writes.** A full heap and an open backup would have made a damaged list unreadable. The walk then goes on without writing, and the list opens with the size that it found. Calls that meet the damage throw.

## Costs

- A read at a lost last page throws `IndexOutOfBoundsException`, where it threw `LostException` until the next append. The list is shorter, and now says so from the start.
- A list that was created large and left sparse gets real pages for all that a lost branch stood for, at 8 bytes an element, since nothing shows which had been made.
- Under protocol 10, a program of the last release still guesses. It may append past a lost page that a new program unlinks. Nothing is lost by that, and the next `open` fills the gap with nulls.
