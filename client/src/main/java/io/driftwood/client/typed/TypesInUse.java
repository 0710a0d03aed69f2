package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** H7. A forced recovery may have lost any of the registry's lines, and another past may have had others. Only their objects can tell. */
final class TypesInUse {
    /** A node may be gone for good. Any one copy of a shard will do. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);

    private TypesInUse() {}

    /** The lines whose numbers objects have, on the nodes that answer in time. */
    static BitSet askNodes(Driftwood heap) {
        Operator operator = heap.operator();
        List<CompletableFuture<BitSet>> answers = heap.nodes().stream()
                .map(node -> operator.askNodeAsync(node.address(), AdminCommand.USED_TYPES)
                        .thenApply(BitSet::valueOf)
                        .exceptionally(unanswered -> new BitSet()))
                .toList();
        heap.await(CompletableFuture.anyOf(
                CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)), heap.after(MAX_WAIT)));
        BitSet all = new BitSet();
        for (CompletableFuture<BitSet> answer : answers) all.or(answer.getNow(new BitSet()));
        return all;
    }
}
