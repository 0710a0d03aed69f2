package io.driftwood.salvage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RespondentsTest {
    @Test
    void anEmptyNodeCountsUnderAFormerNameButNotUnderAStrangeOne() {
        var answers = new TreeMap<>(Map.of(
                "a:1", standing("a:1", new Succession(2, "trial-2", List.of(1L), List.of("trial"))),
                "b:1", standing("b:1", Succession.first(0, "trial")),
                "c:1", standing("c:1", Succession.first(0, "other"))));

        List<Standing> members = Respondents.of(answers, "trial-2").members();

        assertEquals(
                List.of("a:1", "b:1"),
                members.stream().map(each -> each.node().address()).toList());
    }

    private static Standing standing(String address, Succession succession) {
        var node = new NodeEntry(0, address, address);
        var map = new ClusterMap(succession.cluster(), 0, List.of(), new int[0], List.of(), 0);
        return new Standing(node, map, succession, 0, false, null, List.of(), new TreeMap<>(), new TreeMap<>());
    }
}
