package io.driftwood.bench.audit;

import io.driftwood.bench.audit.AuditFindings.Count;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.FreightPlan;
import io.driftwood.freight.Leg;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.PlanInspection;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Reads a whole book back, in a fixed amount of memory. No replan may be running. Use a fresh client. */
public final class Audit {
    private static final int READS_AT_ONCE = 1024;
    private static final int ROOTS_AT_ONCE = 1000;

    /** Each is on one shard, so together they wait for many shards, and a slow one holds up only its own. */
    private static final int PAGES_AT_ONCE = 24;

    private static final int ORDERS_AT_ONCE_IN_A_PAGE = 512;

    private final OrderBook book;
    private final IntUnaryOperator nodeOfShard;
    private final Semaphore room = new Semaphore(PAGES_AT_ONCE, true);

    /** @param nodeOfShard says where a shard's objects are, for telling which links cross nodes */
    public Audit(OrderBook book, IntUnaryOperator nodeOfShard) {
        this.book = book;
        this.nodeOfShard = nodeOfShard;
    }

    /** Checks every order and plan, and that together they show exactly the replans that were acknowledged. */
    public static AuditFindings run(OrderBook book, AckedWrites acknowledged) {
        AuditFindings findings = new Audit(book, shard -> shard).inspect(Share.ALL, _ -> {});
        findings.balance(acknowledged);
        return findings;
    }

    /** How many pages the book's index has. */
    public static long pages(OrderBook book) {
        return Math.ceilDiv(book.workload().orders(), book.orders().pageSize());
    }

    /**
     * Checks the orders on a share of the pages. Several may be checked at once. Merge all the shares' findings, and then balance them.
     *
     * @param firstWrong is told at once, from any thread
     */
    public AuditFindings inspect(Share share, Consumer<String> firstWrong) {
        AuditFindings findings = new AuditFindings();
        AtomicBoolean told = new AtomicBoolean();
        Consumer<String> wrong = what -> {
            findings.wrong(what);
            if (!told.getAndSet(true)) firstWrong.accept(what);
        };
        long pages = pages(book);
        Parallel.forEach(share.count(pages), PAGES_AT_ONCE, nth -> {
            room.acquireUninterruptibly();
            try {
                inspectPage(share.piece(nth, pages), findings, wrong);
            } finally {
                room.release();
            }
        });
        return findings;
    }

    private void inspectPage(long page, AuditFindings findings, Consumer<String> wrong) {
        int pageSize = book.orders().pageSize();
        long end = Math.min(book.workload().orders(), (page + 1) * pageSize);
        for (long from = page * pageSize; from < end; from += ORDERS_AT_ONCE_IN_A_PAGE) {
            long to = Math.min(end, from + ORDERS_AT_ONCE_IN_A_PAGE);
            PlanInspection.run(book, from, to, plan -> note(plan, nodeOfShard, findings), wrong);
        }
    }

    private static void note(FreightPlan plan, IntUnaryOperator node, AuditFindings findings) {
        int remote = link(plan.order(), plan.shipment(), node, findings)
                + link(plan.shipment(), plan.route(), node, findings)
                + link(plan.shipment(), plan.hold(), node, findings);
        for (Snapshot<Leg> leg : plan.legs()) remote += link(plan.route(), leg, node, findings);
        for (Snapshot<Leg> leg : plan.legs()) {
            if (leg.value().terminalNumber() == OrderBook.HUB) findings.add(Count.HUB_REFERRERS, 1);
        }
        findings.add(Count.PLANS, 1);
        findings.add(Count.REMOTE_LINKS, remote);
        findings.add(Count.SPANNING_PLANS, Math.min(1, remote));
        if (plan.version() == 0) return;
        findings.add(Count.NEW_PLANS, 1);
        findings.add(Count.NEW_REMOTE_LINKS, remote);
        findings.add(Count.NEW_SPANNING_PLANS, Math.min(1, remote));
        findings.history.add(
                plan.order().value().number(),
                plan.version(),
                plan.shipment().value().history());
    }

    /** One if the link crosses nodes. */
    private static int link(Snapshot<?> parent, Snapshot<?> child, IntUnaryOperator node, AuditFindings findings) {
        if (child.shard() != child.handle().ref().homeShard()) findings.add(Count.FORWARDERS, 1);
        return node.applyAsInt(parent.shard()) == node.applyAsInt(child.shard()) ? 0 : 1;
    }

    /**
     * Counts everything that the heap's named roots lead to, except this book's orders and their plans, which are in
     * the {@link AuditFindings}. Its memory grows with that count.
     */
    public static long countTheRest(OrderBook book) {
        return Retry.get(() -> {
            Set<Long> seen = ConcurrentHashMap.newKeySet();
            seen.add(book.orders().ref().id());
            AtomicLong count = new AtomicLong(book.orders().findPages());
            try (Scope scope = book.heap().scope()) {
                List<Ref> level = roots(scope).stream()
                        .filter(root -> seen.add(root.id()))
                        .toList();
                while (!level.isEmpty()) level = nextLevel(scope, level, seen, count);
            }
            return count.get();
        });
    }

    private static List<Ref> nextLevel(Scope scope, List<Ref> level, Set<Long> seen, AtomicLong count) {
        Queue<Ref> next = new ConcurrentLinkedQueue<>();
        Parallel.forEach(level.size(), READS_AT_ONCE, i -> {
            View view = scope.read(level.get((int) i));
            count.addAndGet(view.shard() == view.ref().homeShard() ? 1 : 2);
            for (int field = 0; field < view.refCount(); field++) {
                Ref target = view.getRef(field);
                if (target != null && seen.add(target.id())) next.add(target);
            }
        });
        return List.copyOf(next);
    }

    private static List<Ref> roots(Scope scope) {
        List<Ref> roots = new ArrayList<>();
        List<String> names = scope.listRoots("", ROOTS_AT_ONCE);
        for (; !names.isEmpty(); names = scope.listRoots(names.getLast(), ROOTS_AT_ONCE)) {
            for (String name : names) {
                Ref root = scope.getRoot(name);
                if (root != null) roots.add(root);
            }
        }
        return roots;
    }
}
