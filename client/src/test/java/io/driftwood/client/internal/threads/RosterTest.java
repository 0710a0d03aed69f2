package io.driftwood.client.internal.threads;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RosterTest {
    private record Listed(int member, @Nullable Object[] page, int line) {}

    @Test
    void itFindsJustThoseThatAreUnderWayInWhateverOrderTheyEnd() {
        Set<Integer> endedUnseen = new HashSet<>();
        Roster<Integer> roster = new Roster<>(endedUnseen::contains);
        List<Listed> open = new ArrayList<>();
        Random random = new Random(1);
        for (int member = 0; member < 20_000; member++) {
            open.add(new Listed(member, roster.page(), roster.line()));
            roster.add(member);
            while (!open.isEmpty() && random.nextInt(open.size() + 100) >= 100) {
                Listed ended = open.remove(random.nextInt(open.size()));
                if (random.nextInt(10) == 0) endedUnseen.add(ended.member);
                else ended.page[ended.line] = null;
            }
            if (member % 997 != 0) continue;
            assertEquals(
                    open.stream().map(Listed::member).toList(),
                    roster.members().stream().sorted().toList());
        }
    }
}
