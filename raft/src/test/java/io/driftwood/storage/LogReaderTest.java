package io.driftwood.storage;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import org.junit.jupiter.api.Test;

class LogReaderTest {
    private final Rig rig = new Rig();

    @Test
    void aGroupThatNeverStopsReadingKeepsNoOtherWaitingForEver() {
        RecoveredEntry oldest = rig.append(1, 1).getFirst();
        rig.append(3, 20);
        // More than the reader keeps, so that this group never stops needing the disk.
        new EndlessReader(rig.append(2, 2000)).next();
        assertInstanceOf(
                byte[].class,
                rig.readAll(1, List.of(oldest)).stream().findFirst().orElse("no answer"));
    }

    private final class EndlessReader implements EntryCallback {
        private final List<RecoveredEntry> entries;
        private int reads;

        EndlessReader(List<RecoveredEntry> entries) {
            this.entries = entries;
        }

        void next() {
            RecoveredEntry entry = entries.get(reads++ % entries.size());
            rig.storage.group(2).read(entry.handle(), entry.length(), this);
        }

        @Override
        public void read(Packed entry) {
            next();
        }

        @Override
        public void damaged(String why) {
            throw new AssertionError(why);
        }

        @Override
        public void trimmed() {
            throw new AssertionError("trimmed");
        }
    }
}
