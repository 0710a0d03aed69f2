package io.driftwood.simulator.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The history of a few cells, which start at 0, taken as one state. So an order that explains it is strictly serializable.
 * Values may repeat, which a check of dependencies between versions could not allow, and X8 is about.
 */
public final class TransactionHistory extends LinearizableHistory<List<Long>> {
    /** One attempt at a transaction, or a plain call. Whatever it reads, it reads before it writes. */
    public final class Call extends Step {
        private final String who;
        private final List<Reading> readings = new ArrayList<>();
        private final Map<Integer, Long> writes = new TreeMap<>();

        private Call(String who) {
            this.who = who;
        }

        public Call read(int cell, long value) {
            readings.add(new Reading(cell, value));
            return this;
        }

        public Call write(int cell, long value) {
            writes.put(cell, value);
            return this;
        }

        /** By cell. */
        public Map<Integer, Long> readings() {
            Map<Integer, Long> values = new TreeMap<>();
            for (Reading reading : readings) values.put(reading.cell, reading.value);
            return values;
        }

        public void answered() {
            end();
        }

        @Override
        boolean fits(List<Long> cells) {
            for (Reading reading : readings) if (cells.get(reading.cell) != reading.value) return false;
            return true;
        }

        @Override
        boolean onlyLooks() {
            return writes.isEmpty();
        }

        @Override
        List<Long> after(List<Long> cells) {
            List<Long> next = new ArrayList<>(cells);
            writes.forEach(next::set);
            return next;
        }

        @Override
        public String toString() {
            return who + " read " + readings + " and wrote " + writes + " (" + span() + ")";
        }
    }

    private record Reading(int cell, long value) {
        @Override
        public String toString() {
            return cell + "=" + value;
        }
    }

    public TransactionHistory(int cells) {
        super(Collections.nCopies(cells, 0L));
    }

    public Call begin(String who) {
        return add(new Call(who));
    }
}
