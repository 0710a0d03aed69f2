import io.driftwood.client.*;

/**
 * Adds 1 to a counter of its own, again and again. When an expiry leaves an add in doubt, it does what errors.md says: it reads,
 * and repeats the add only if it is not there. So each add must find exactly the adds before it.
 */
final class Retries {
    private final String root = "retries-" + Call.newId();
    private final int number;
    private final boolean inTransactions;
    private long made;
    private boolean isInDoubt;

    private Retries(int number, boolean inTransactions) {
        this.number = number;
        this.inTransactions = inTransactions;
    }

    /** Two threads for each of so many shards: one makes plain calls, and one commits in two rounds. */
    static void start(int first, int shards, int restMs) {
        for (int i = 0; i < 2 * shards; i++) Program.start(1, restMs, new Retries(first + i / 2, i % 2 == 1)::step);
    }

    private void step(World world, Scope scope) {
        Ref counter = find(world, scope);
        if (isInDoubt) {
            new Call("retry", "look").run(() -> scope.getLong(counter, 0), seen -> expect(seen, 1));
            isInDoubt = false;
        }
        for (int adds = 0; adds < 10 && !Program.stopping; adds++) {
            try {
                new Call("retry", "add").writing().run(() -> add(scope, counter), before -> expect(before, 0));
                made++;
            } catch (Call.Failed failed) {
                isInDoubt = failed.isInDoubt || failed.outcome.equals("wrong");
                throw failed;
            }
        }
    }

    private long add(Scope scope, Ref counter) {
        if (!inTransactions) return scope.getAndAdd(counter, 0, 1);
        return scope.transact(tx -> {
            View view = tx.read(counter);
            tx.setLong(counter, 0, view.getLong(0) + 1);
            tx.setLong(view.getRef(0), 0, view.getLong(0) + 1);
            return view.getLong(0);
        });
    }

    private void expect(long found, int inDoubt) {
        long expected = made;
        made = found;
        Call.require(found >= expected, "B1 G1", root + " is " + found + " after " + expected + " adds");
        Call.require(found <= expected + inDoubt, "G9 G2 B2", root + " is " + found + " after " + expected + " adds: one landed that had been read to be missing, or was refused");
    }

    /** Each write is a call of its own, since a late outcome stands for the result of the whole call. */
    private Ref find(World world, Scope scope) {
        if (made == 0 && new Call("retry", "find").run(() -> scope.getRoot(root)) == null) {
            Ref twin = new Call("retry", "make").writing().run(() -> scope.allocate(world.shard(number + 1), Draft.of().longs(0)));
            Ref counter = new Call("retry", "make").writing().run(() -> scope.allocate(world.shard(number), Draft.of().longs(0).refs(twin)));
            new Call("retry", "name").writing().run(() -> scope.compareAndSetRoot(root, null, counter));
        }
        return new Call("retry", "find").run(() -> scope.getRoot(root), found -> Call.require(found != null, "B1 G1", "the root " + root + " is gone"));
    }
}
