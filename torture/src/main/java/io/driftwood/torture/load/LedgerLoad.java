package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Footprint;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Transactions across shards, among plain calls on the same objects. A bank has a few accounts, whose balances must keep
 * their sum; holds, each with a two-way link to one account; and a channel. Each account has the only reference to one of
 * the {@link Plans}. The objects of every other bank migrate all the time.
 */
final class LedgerLoad {
    private static final int BANKS = 8;
    private static final int ACCOUNTS = 4;
    private static final int HOLDS = 2;
    private static final long OPENING_BALANCE = 1_000_000;

    // An account's long fields, after its version.
    private static final int BALANCE = 1;
    private static final int PLAN_NUMBER = 2;

    /** An account's first reference fields are one for each hold. */
    private static final int PLAN = HOLDS;

    /** A hold's reference field. */
    private static final int OWNER = 0;

    private final RecordingSession session;
    private final Plans plans;
    private final List<Bank> banks;

    private record Bank(List<Ref> accounts, List<Ref> holds, Ref channel) {
        static Bank of(List<Ref> all) {
            return new Bank(all.subList(0, ACCOUNTS), all.subList(ACCOUNTS, ACCOUNTS + HOLDS), all.getLast());
        }

        List<Ref> objects() {
            return Stream.concat(accounts.stream(), holds.stream()).toList();
        }

        List<Ref> someAccounts(int count) {
            List<Ref> shuffled = new ArrayList<>(accounts);
            Collections.shuffle(shuffled);
            return shuffled.subList(0, count);
        }
    }

    LedgerLoad(RecordingSession session, Scope held, String root) {
        this.session = session;
        plans = new Plans(session);
        banks = Fixtures.elements(session, held, Fixtures.root(session, held, name(root))).stream()
                .map(bank -> Bank.of(Fixtures.elements(session, held, bank)))
                .toList();
    }

    static String name(String root) {
        return root + "/ledger";
    }

    /** The object to hang from the root. */
    static Ref create(RecordingSession session, Scope scope) {
        List<Ref> banks = new ArrayList<>();
        for (int i = 0; i < BANKS; i++) {
            Ref channel = session.insist(
                    () -> session.step("open", "", Ref.class, () -> scope.openChannel(session.anyShard(), 100_000)));
            banks.add(session.insist(() -> session.call(
                            session.begin(LoadNames.TRANSACTION, "open-bank", ""),
                            Ref.class,
                            () -> scope.transact(tx -> createBank(session, tx, channel)),
                            _ -> 0)
                    .orElseThrow()));
        }
        return Fixtures.list(session, scope, banks);
    }

    private static Ref createBank(RecordingSession session, Transaction tx, Ref channel) {
        List<Ref> all = new ArrayList<>();
        for (int i = 0; i < ACCOUNTS + HOLDS; i++) all.add(tx.declare(session.anyShard()));
        for (int i = 0; i < ACCOUNTS; i++) {
            long number = Plans.freshNumber();
            Draft account = Draft.of(0, HOLDS + 1, 3, 0)
                    .setLong(BALANCE, OPENING_BALANCE)
                    .setLong(PLAN_NUMBER, number)
                    .setRef(PLAN, new Plans(session).create(tx, number));
            if (i < HOLDS) {
                account.setRef(i, all.get(ACCOUNTS + i));
                tx.define(all.get(ACCOUNTS + i), Draft.of().longs(0).refs(all.get(i)));
            }
            tx.define(all.get(i), account);
        }
        all.add(channel);
        return tx.create(session.anyShard(), Draft.of().refs(all.toArray(Ref[]::new)));
    }

    void start(double intensity) {
        session.atRate(16 * intensity, scope -> transfer(scope, anyBank()));
        session.atRate(8 * intensity, scope -> moveHold(scope, anyBank()));
        session.atRate(4 * intensity, scope -> exchangePlans(scope, anyBank()));
        session.atRate(12 * intensity, scope -> replan(scope, anyAccount()));
        session.atRate(8 * intensity, scope -> writeOneReadAnother(scope, anyBank()));
        session.atRate(8 * intensity, scope -> survey(scope, anyBank()));
        session.atRate(40 * intensity, scope -> readPlan(scope, anyAccount()));
        session.atRate(8 * intensity, scope -> compareAndSet(scope, anyAccount()));
        session.atRate(4 * intensity, scope -> writeImmutable(scope, anyAccount()));
        session.atRate(3 * intensity, scope -> {
            Bank roaming = banks.get(2 * RecordingSession.random().nextInt(BANKS / 2));
            plans.migrate(scope, RecordingSession.any(roaming.objects()));
        });
    }

    /** The channel is emptied on both sides of the last reading, so that each is a witness against the other. */
    void audit(Scope scope) {
        FixtureManager.inParallel(banks, bank -> {
            drain(scope, bank.channel());
            session.insist(() -> survey(scope, bank));
            for (Ref account : bank.accounts()) session.insist(() -> readPlan(scope, account));
            drain(scope, bank.channel());
        });
    }

    void surveyAll(Scope scope) {
        for (Bank bank : banks) session.insist(() -> survey(scope, bank));
    }

    private Bank anyBank() {
        return RecordingSession.any(banks);
    }

    private Ref anyAccount() {
        return RecordingSession.any(anyBank().accounts());
    }

    private void transfer(Scope scope, Bank bank) {
        List<Ref> pair = bank.someAccounts(2);
        long amount = RecordingSession.random().nextLong(1, 1_000);
        boolean sends = RecordingSession.random().nextInt(3) == 0;
        RecordedAttempt.commit(session, scope, "transfer", Bank.class, attempt -> {
            List<View> accounts = attempt.read(pair);
            View from = accounts.getFirst();
            View to = accounts.getLast();
            attempt.tx.setLong(attempt.write(from), BALANCE, from.getLong(BALANCE) - amount);
            attempt.tx.setLong(attempt.write(to), BALANCE, to.getLong(BALANCE) + amount);
            if (sends) attempt.send(bank.channel());
            return bank;
        });
    }

    /** An attempt that is doomed may well see links that disagree. What it throws must then not reach the caller (X8). */
    private void moveHold(Scope scope, Bank bank) {
        int field = RecordingSession.random().nextInt(HOLDS);
        List<Ref> pair = bank.someAccounts(2);
        RecordedAttempt.commit(session, scope, "move-hold", Bank.class, attempt -> {
            View hold = attempt.read(bank.holds().get(field));
            Ref owner = Objects.requireNonNull(hold.getRef(OWNER));
            Ref next = owner.equals(pair.getFirst()) ? pair.getLast() : pair.getFirst();
            List<View> accounts = attempt.read(List.of(owner, next));
            for (View account : accounts) checkLink(account, field, hold);
            attempt.tx.setRef(attempt.write(accounts.getFirst()), field, null);
            attempt.tx.setRef(attempt.write(accounts.getLast()), field, hold.ref());
            attempt.tx.setRef(attempt.write(hold), OWNER, next);
            return bank;
        });
    }

    private static void checkLink(View account, int field, View hold) {
        if (Objects.equals(hold.ref(), account.getRef(field)) != Objects.equals(account.ref(), hold.getRef(OWNER)))
            throw new WrongValueException("the two-way link of " + hold.ref() + " and " + account.ref() + " disagrees");
    }

    /** The shell game: until the decision, a plan's only reference is in a request, or in what an abort would put back. */
    private void exchangePlans(Scope scope, Bank bank) {
        List<Ref> pair = bank.someAccounts(2);
        RecordedAttempt.commit(session, scope, "exchange-plans", Bank.class, attempt -> {
            List<View> accounts = attempt.read(pair);
            for (int i = 0; i < 2; i++) {
                View other = accounts.get(1 - i);
                Ref account = attempt.write(accounts.get(i));
                attempt.tx.setRef(account, PLAN, other.getRef(PLAN));
                attempt.tx.setLong(account, PLAN_NUMBER, other.getLong(PLAN_NUMBER));
            }
            return bank;
        });
    }

    /** The commit in one write, whose maker reads the plan at once, when it is least likely to have been delivered. */
    private void replan(Scope scope, Ref account) {
        long number = Plans.freshNumber();
        Ref plan = RecordedAttempt.commit(session, scope, "replan", Ref.class, attempt -> {
            attempt.tx.setLong(attempt.write(attempt.read(account)), PLAN_NUMBER, number);
            Ref made = plans.create(attempt.tx, number);
            attempt.tx.setRef(account, PLAN, made);
            return made;
        });
        if (RecordingSession.random().nextBoolean()) readPlan(scope, account);
        plans.use(scope, plan, number);
    }

    /** Two of these the other way round are write skew, unless what is only read is validated and locked too. */
    private void writeOneReadAnother(Scope scope, Bank bank) {
        List<Ref> pair = bank.someAccounts(2);
        FixtureManager.inParallel(
                List.of(pair, pair.reversed()),
                accounts -> RecordedAttempt.commit(
                        session,
                        scope,
                        "write-one",
                        Ref.class,
                        attempt -> attempt.write(attempt.read(accounts).getFirst())));
    }

    private Bank survey(Scope scope, Bank bank) {
        RecordedAttempt.observe(session, scope, "survey", ACCOUNTS * OPENING_BALANCE, attempt -> {
            List<View> all = attempt.read(bank.objects());
            long sum = 0;
            for (View account : all.subList(0, ACCOUNTS)) {
                for (int field = 0; field < HOLDS; field++) checkLink(account, field, all.get(ACCOUNTS + field));
                sum += account.getLong(BALANCE);
            }
            return sum;
        });
        return bank;
    }

    /** A plain read, of an account and its whole plan. */
    private View readPlan(Scope scope, Ref account) {
        long startUs = session.recorder().clock().nowUs();
        View view = session.call(
                        session.begin(LoadNames.TRANSACTION, "read", account.toString()),
                        View.class,
                        () -> scope.read(account, Plans.withAnyHint(ReadPath.edge(PLAN, Plans.anyPath()))),
                        read -> Plans.check(read.follow(PLAN), read.getLong(PLAN_NUMBER)))
                .orElseThrow();
        Footprint seen = Footprint.ofRead(account.toString(), view.getLong(RecordedAttempt.VERSION));
        session.begin(LoadNames.LEDGER, "read", seen.format()).since(startUs).done(0);
        plans.readOriginal(scope, Objects.requireNonNull(view.follow(PLAN)));
        return view;
    }

    /** A plain write, which must wait for the locks of transactions, and must not be undone by their aborts. */
    private void compareAndSet(Scope scope, Ref account) {
        long seen = readPlan(scope, account).getLong(RecordedAttempt.VERSION);
        long version = RecordingSession.freshValue();
        Entry line = session.begin(
                        LoadNames.LEDGER,
                        "write",
                        Footprint.ofWrite(account.toString(), seen).format())
                .value(version)
                .announce();
        try {
            long found = session.number(
                    session.begin(LoadNames.TRANSACTION, "cas", account.toString()),
                    () -> scope.compareAndExchangeLong(account, RecordedAttempt.VERSION, seen, version));
            line.end(found == seen ? CallOutcome.DONE : CallOutcome.REFUSED, 0);
        } catch (RecordingSession.Failed failed) {
            line.end(failed.outcome, 0);
            throw failed;
        }
    }

    private void writeImmutable(Scope scope, Ref account) {
        View plan = Objects.requireNonNull(readPlan(scope, account).follow(PLAN));
        if (!plan.isImmutable()) return;
        Ref part = Plans.anyObject(plan);
        if (RecordingSession.random().nextBoolean()) plans.migrate(scope, part);
        Entry call = session.begin(LoadNames.TRANSACTION, LoadNames.WRITE_IMMUTABLE, part.toString());
        switch (RecordingSession.random().nextInt(5)) {
            case 0 -> session.reject(call, () -> scope.setLong(part, 0, 1));
            case 1 -> session.reject(call, () -> scope.setRef(part, 0, null));
            case 2 -> session.reject(call, () -> scope.setBytes(part, 0, new byte[1]));
            case 3 -> session.reject(call, () -> scope.grow(part, 9, 9, 9));
            default ->
                RecordedAttempt.reject(session, scope, call, attempt -> {
                    attempt.write(attempt.read(account));
                    attempt.tx.setLong(part, 0, 1);
                });
        }
        plans.read(scope, plan.ref(), Payloads.check(plan.getBytes(0)));
    }

    private void drain(Scope scope, Ref channel) {
        for (boolean more = true; more; ) more = session.insist(() -> take(scope, channel));
    }

    private boolean take(Scope scope, Ref channel) {
        Entry entry = session.begin(LoadNames.RECEIPT, "take", channel.toString());
        return ChannelLoad.receive(
                        session,
                        scope,
                        entry,
                        channel,
                        Duration.ZERO,
                        got -> got.view().getLong(0))
                .isPresent();
    }
}
