package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Node;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.RefusedException;
import io.driftwood.client.View;
import io.driftwood.client.typed.WrongTypeException;
import java.util.ArrayList;
import java.util.List;

/** The types of the objects that collections are made of, and where those go. */
final class Parts {
    static final int LIST = 0xF000;
    static final int LIST_BRANCH = 0xF001;
    static final int LIST_PAGE = 0xF002;
    static final int MAP = 0xF003;
    static final int MAP_BRANCH = 0xF004;
    static final int MAP_BUCKET = 0xF005;

    private Parts() {}

    static View expect(View view, int type, String what) {
        if (view.type() != type) throw new WrongTypeException(view + " is not " + what);
        return view;
    }

    /**
     * Runs a step that changes a collection's shape and none of its elements. Whatever becomes of such a write, the
     * caller's own has not been sent, so "unknown" would be the wrong answer (R6).
     */
    static void reshape(Runnable step) {
        try {
            step.run();
        } catch (OutcomeUnknownException e) {
            throw new RefusedException("the collection could not make room: " + e.getMessage());
        }
    }

    /** Successive turns go round the nodes, and round the shards of each. */
    static Place spread(Driftwood heap, long turn) {
        List<Node> serving = new ArrayList<>(heap.nodes());
        serving.removeIf(node -> node.shards().isEmpty());
        if (serving.isEmpty()) return Place.anywhere();
        List<Integer> shards = serving.get(Math.floorMod(turn, serving.size())).shards();
        return Place.onShard(shards.get(Math.floorMod(turn / serving.size(), shards.size())));
    }
}
