# prepared-pins-stall-shard: a cycle takes all of a wide prepared image's references in one step

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A transaction replaced two arrays of 200,000 references on two shards, about four times a second, while cycles ran. The collector held a loop for 51 and 59 ms, against 3 ms with a transaction for each array.

**Cause.** TRACE takes every prepared transaction's pins at once (`ShardCollector.obey`). For a new image, `EdgeWriter.forEachNewRef` compares each field with the old one. A local collection begins in the same way.

**Fix.** From protocol 10, TRACE copies all the references of a prepared image with over 256 to the unsorted cuts, unread (G11). A local pass copies them to its own queue, and gives up if that is full. Each takes every reference that it took before, and some that the object has already. The queue's bound grows by what is copied, up to two million, as it does for the outbox.

**Tests.** `PreparedPinsTest.veryManyAreLeftToSlices` fails without the fix. `andEveryOneOfThemIsMarked` has the planted bug `wide-prepare-pins-nothing`. Neither covers the local pass. The script passes, with 3.0 ms.

**Cost.** A wide image that changes few references now has all of them marked. Over four million prepared references on one shard at TRACE lose that cycle. Very many narrow images are still compared in one step, which was not timed.
