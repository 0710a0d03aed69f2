package io.driftwood.admin;

import io.driftwood.client.ObjectId;
import io.driftwood.client.Operator;
import io.driftwood.salvage.SalvageOrder;
import io.driftwood.salvage.Standing;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** H11: the ids that an operator gives to a command, with or without their cluster. */
public final class GivenIds {
    private GivenIds() {}

    /** Whether the word could only be a mistyped id, if it is not a root's name. */
    public static boolean looksLikeOne(String word) {
        return word.matches("\\d+:\\d+:\\d+(@.*)?");
    }

    /** Returns the reference, if the cluster takes that id. */
    public static long resolve(String text, ClusterMap map) {
        if (text.contains("@")) {
            ObjectId given = ObjectId.parse(text);
            String objection = ObjectIds.objectionTo(given.cluster(), given.id(), map);
            if (objection != null) throw new CommandException(objection + aboutOwn(given.id(), map));
            return given.id();
        }
        long ref = Refs.parse(text);
        String objection = ObjectIds.objectionToBare(ref, map);
        if (objection != null) throw new CommandException(objection + aboutOwn(ref, map));
        return ref;
    }

    private static String aboutOwn(long ref, ClusterMap map) {
        return ". If you know that it is this cluster's object, give "
                + ObjectIds.format(ObjectIds.clusterOf(ref, map), ref);
    }

    /** Any node's map says which ids the cluster takes, so this needs no coordinator. A survey changes nothing. */
    public static ClusterMap anyMap(Operator operator) {
        ClusterStatus status = operator.status();
        List<CompletableFuture<byte[]>> answers = status.nodes().stream()
                .filter(node ->
                        node.state() == ClusterStatus.NodeState.UP || node.state() == ClusterStatus.NodeState.DRAINING)
                .limit(3)
                .map(node ->
                        operator.askNodeAsync(node.address(), AdminCommand.SALVAGE, new SalvageOrder.Survey().encode()))
                .toList();
        if (answers.isEmpty()) throw new CommandException("no node is known to be up. See `driftwood status`");
        byte[] first = (byte[]) CompletableFuture.anyOf(answers.toArray(CompletableFuture<?>[]::new))
                .join();
        return Standing.read(Reader.of(first)).map();
    }
}
