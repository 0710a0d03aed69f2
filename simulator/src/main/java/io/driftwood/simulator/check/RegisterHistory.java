package io.driftwood.simulator.check;

/** The history of one 64-bit field, which starts at 0. */
public final class RegisterHistory extends LinearizableHistory<Long> {
    public enum Kind {
        GET,
        SET,
        SWAP,
        COMPARE_AND_SET,
        ADD
    }

    public final class Call extends Step {
        private final String who;
        private final Kind kind;
        private final long expected;
        private final long argument;
        private long saw;

        private Call(String who, Kind kind, long expected, long argument) {
            this.who = who;
            this.kind = kind;
            this.expected = expected;
            this.argument = argument;
        }

        /** @param old the value before the call; SET is not told it */
        public void answered(long old) {
            end();
            saw = old;
        }

        @Override
        boolean fits(Long value) {
            return !isAnswered() || kind == Kind.SET || saw == value;
        }

        @Override
        boolean onlyLooks() {
            return kind == Kind.GET || isAnswered() && kind == Kind.COMPARE_AND_SET && saw != expected;
        }

        @Override
        Long after(Long value) {
            return switch (kind) {
                case GET -> value;
                case SET, SWAP -> argument;
                case COMPARE_AND_SET -> value == expected ? argument : value;
                case ADD -> value + argument;
            };
        }

        @Override
        public String toString() {
            String arguments =
                    kind == Kind.GET ? "" : (kind == Kind.COMPARE_AND_SET ? " " + expected : "") + " " + argument;
            String answer = isAnswered() && kind != Kind.SET ? ", saw " + saw : "";
            return who + " " + kind + arguments + " (" + span() + answer + ")";
        }
    }

    public RegisterHistory() {
        super(0L);
    }

    public Call begin(String who, Kind kind, long expected, long argument) {
        return add(new Call(who, kind, expected, argument));
    }
}
