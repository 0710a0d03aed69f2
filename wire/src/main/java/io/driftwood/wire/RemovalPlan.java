package io.driftwood.wire;

import io.driftwood.wire.ClusterMap.NodeEntry;
import java.util.List;

/**
 * What is left to do before the cluster can do without nodes that are gone for good: see {@link AdminCommand#RECOVER}.
 *
 * @param nodes those of them that are still listed
 * @param steps one for each group that still counts on any of them, the directory first
 */
public record RemovalPlan(List<NodeEntry> nodes, List<Step> steps) {
    public enum Action implements Coded {
        /** It is too soon to tell: the group may yet go on by itself. */
        UNDECIDED(0),
        /** The group has no leader, and an operator must do something else first. */
        BLOCKED(1),
        /** The members that are left have proved that they have every committed entry, and are told to go on. */
        EXCUSE(2),
        /** Nothing proves that, so the cluster can go on only as a new one. */
        SALVAGE(3),
        /** The group has a leader, which replaces the member (R3). */
        REPLACE(4),
        /** The group has a leader, and there is no node to replace the member. */
        NEEDS_NODE(5),
        /** The last member of the group has every committed entry, and the directory gives it an epoch and new partners. */
        NEW_EPOCH(6);

        private static final Codes<Action> CODES = Codes.of(Action.class);

        private final int code;

        Action(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** @param text what happens to the group, and what that may lose, for a person */
    public record Step(int group, Action action, String text) {
        void write(Writer out) {
            out.u16(group).code(action).string(text);
        }

        static Step read(Reader in) {
            return new Step(in.u16(), Action.CODES.read(in), in.string());
        }
    }

    public boolean has(int group, Action action) {
        return steps.stream().anyMatch(step -> step.group == group && step.action == action);
    }

    public boolean needsSalvage() {
        return steps.stream().anyMatch(step -> step.action == Action.SALVAGE);
    }

    public void write(Writer out) {
        out.list(nodes, NodeEntry::write).list(steps, Step::write);
    }

    public static RemovalPlan read(Reader in) {
        return new RemovalPlan(in.list(NodeEntry::read), in.list(Step::read));
    }
}
