# cancelled-task-drops-message: a cancelled `asyncio` task drops the message that its thread goes on to receive

**Status.** Open. The library can't fix it.

**Found by** review, while [python-interrupt-loses-message](python-interrupt-loses-message.md) was fixed. It was first written down as a limit of guarantee 25.

**How it shows.** `await wait_for(to_thread(scope.receive, ...), 1)` times out. A message is sent afterwards. The thread receives it, and returns it to a future that has been cancelled, so nobody sees it and it does not come again.

**Cause.** The receive's caller is the thread, and that does get the message. `asyncio` does not tell a thread that its task was cancelled, and throws its result away. A Java program that cancels an executor's future, with no interrupt, loses a message in the same way.

**Why no receive can avoid it.** Take two functions that run in such a thread, whose task is then cancelled:

```python
def handles(): work(scope.receive(channel, timeout=60))
def returns(): return scope.receive(channel, timeout=60)
```

Up to the return of `receive` the two runs are the same. If it acknowledges then, the second loses its message. If it does not, the first has its work done twice, by a program that neither died nor expired, which breaks guarantee 10. So the verdict would have to come later, from what the program does with the value. Each source of that was considered:

- **Whether the task is cancelled by then.** It can be found, through the executor's frames and the closures of its future's callbacks, all of which are private. But the cancel may come just after the look, so the loss would only be rarer. And a thread that was meant to outlive its task would be refused its messages.
- **Whether the thread's result is the message.** A worker's thread may never end, so nothing would be acknowledged. And a function that returns a part of the message still loses it.
- **Whether the message is collected unread.** A dict or a dataclass does not tell that it has been read, and a program may ignore a message on purpose.

Only the program knows when it has the message, and `lease` with `acknowledge` is the call that lets it say so. A receive that is itself a coroutine could acknowledge in the task. That would be a new call, and would not help the code above.

**Tests.** In `test_receiving.py`, `test_a_receive_whose_task_has_been_cancelled_leaves_its_message` is expected to fail. `test_a_lease_whose_task_has_been_cancelled_does` shows the way round.
