package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.HeldPage;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.TicketLayout;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;

/** H10: an operator's side of a salvage's hold. Each public method returns what to tell the operator. */
public final class SalvageHold {
    private static final String NOTHING = "No salvage holds anything.";

    private final Operator operator;
    private final Leaders leaders;
    private final Driftwood heap;
    private final Types types;
    private final ClusterMap map;

    public SalvageHold(Operator operator, Driftwood heap, Types types) {
        this.operator = operator;
        this.heap = heap;
        this.types = types;
        leaders = new Leaders(operator);
        Reader answer = Reader.of(operator.ask(AdminCommand.BACKUP));
        answer.string();
        map = ClusterMap.read(answer);
    }

    /** @param most how many orphans to list */
    public String list(int most) throws InterruptedException {
        if (!map.ancestry().isHolding()) return NOTHING;
        Orphans.Found found = findOrphans(most);
        if (found.tops() == 0) return summary() + " A root or a ticket leads to all of them.";
        var table = new Table("ORPHAN", "TYPE", "LEADS TO", "SIZE");
        for (Orphans.Top top : found.largest())
            table.row(
                    ObjectIds.format(top.ref(), map),
                    types.name(top.type()),
                    Units.count(top.objects(), "object"),
                    Units.bytes(top.bytes()));
        return summary() + "\nNo root or ticket leads to "
                + Units.count(found.objects(), "object") + " ("
                + Units.bytes(found.bytes())
                + "). Some may be ordinary garbage. These lead to the rest:\n" + table
                + (found.tops() > most ? "And " + Units.count(found.tops() - most) + " more: see `held --all`.\n" : "")
                + "`driftwood get REF` shows one, and `driftwood attach REF ROOT` keeps it under a named root.";
    }

    private Orphans.Found findOrphans(int mostListed) throws InterruptedException {
        try (Scratch scratch = Scratch.usual()) {
            Orphans orphans = new Orphans(scratch);
            for (int shard : shards()) {
                for (int next = HeldPage.FIRST; next != HeldPage.END; ) {
                    HeldPage page = page(shard, next);
                    orphans.add(page);
                    next = page.next();
                }
            }
            return orphans.find(map.ancestry()::isFromBeforeALoss, mostListed);
        }
    }

    private String summary() {
        Salvages.Hold hold = map.ancestry().salvages().hold();
        return "The " + Units.count(hold.objects(), "object") + " (" + Units.bytes(hold.bytes())
                + ") from before the salvage are held.";
    }

    public String attach(String id, String name) throws InterruptedException {
        if (!map.ancestry().isHolding()) throw new CommandException("no salvage holds anything");
        long target = GivenIds.resolve(id, map);
        if (!attach(target, name))
            throw new CommandException("the root '" + name + "' points to another object. Give a new name");
        return "'" + name + "' points to " + ObjectIds.format(target, map) + ".";
    }

    /** False if the root has another object. One that is lost is no obstacle. */
    private boolean attach(long target, String name) throws InterruptedException {
        try (Scope scope = heap.scope(Leaders.PATIENCE)) {
            Ref present = scope.getRoot(name);
            if (present != null && scope.exists(present.objectId())) return present.id() == target;
            int shard = Refs.shard(target);
            if (map.shard(shard) == null) throw new CommandException("there is no shard " + shard);
            long number = new SecureRandom().nextLong() | 1;
            leaders.ask(shard, AdminCommand.HELD_TICKET, Refs.format(target), Long.toString(number));
            Ref object = scope.redeem(TicketLayout.of(map.cluster(), shard, number));
            return scope.compareAndSetRoot(name, present, object);
        }
    }

    public String release(boolean isForced, int mostListed) throws InterruptedException {
        if (!map.ancestry().isHolding()) return NOTHING;
        if (!isForced)
            return list(mostListed)
                    + "\nNothing has been done yet. To free for good whatever no root or program leads to, add: --force";
        byte[] answer = operator.ask(AdminCommand.RELEASE_HELD, Long.toString(map.cluster()));
        return new String(answer, StandardCharsets.UTF_8);
    }

    /** For the end of a salvage. T7: it first gives a named root to each migrated object whose id is lost, so that it outlasts the hold. */
    String rootStrandedAndReport() throws InterruptedException {
        if (!map.ancestry().isHolding()) return "Nothing is held: whatever only lost data led to is freed.";
        var table = new Table("LOST ID", "NOW UNDER THE ROOT");
        int count = 0;
        for (int shard : shards()) {
            long[] pairs = page(shard, HeldPage.FIRST).stranded();
            for (int i = 0; i < pairs.length; i += 2) {
                String name = "salvaged/" + Refs.format(pairs[i]) + "/" + Refs.format(pairs[i + 1]);
                // An id that leads somewhere has a later copy than this one.
                if (exists(pairs[i]) || !exists(pairs[i + 1]) || !attach(pairs[i + 1], name)) continue;
                table.row(Refs.format(pairs[i]), name);
                count++;
            }
        }
        String stranded =
                "These objects had migrated, and have survived, but their ids were lost with their birthplaces."
                        + " References to them must be set again:\n" + table;
        return (count == 0 ? "" : stranded) + summary()
                + " `driftwood held` lists those that no root leads to, and `driftwood release-held` ends the hold.";
    }

    private boolean exists(long id) {
        try (Scope scope = heap.scope(Leaders.PATIENCE)) {
            return scope.exists(heap.objectId(id));
        }
    }

    private int[] shards() {
        return map.shards().stream()
                .filter(ClusterMap.ShardEntry::open)
                .mapToInt(ClusterMap.ShardEntry::id)
                .toArray();
    }

    private HeldPage page(int shard, int number) throws InterruptedException {
        return HeldPage.read(Reader.of(leaders.ask(shard, AdminCommand.HELD, Integer.toString(number))));
    }
}
