package io.driftwood.raft.message;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.raft.config.Identity;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HeaderReaderTest {
    private final HeaderReader reader = new HeaderReader();

    private RaftHeader reread(RaftHeader header) {
        Writer out = new Writer();
        RaftHeader.write(out, header.type(), header.from(), header.to(), header.term());
        return reader.read(Reader.of(out.toArray()));
    }

    @Test
    void headersThatShareAPlaceAreToldApart() {
        SplittableRandom random = new SplittableRandom(1);
        RaftMessageType[] types = RaftMessageType.values();
        for (int i = 0; i < 200_000; i++) {
            Identity from = new Identity(random.nextInt(3), random.nextInt(40));
            var header =
                    new RaftHeader(types[random.nextInt(types.length)], from, random.nextInt(4), random.nextInt(9));
            assertEquals(header, reread(header));
        }
    }

    @Test
    void aRepeatMakesNoGarbage() {
        var header = new RaftHeader(RaftMessageType.APPEND, new Identity(1, 2), 3, 4);
        assertSame(reread(header), reread(header));
    }

    @Test
    void aBadTermIsRefusedEveryTime() {
        var header = new RaftHeader(RaftMessageType.APPEND, new Identity(1, 2), 3, -1);
        assertThrows(MalformedException.class, () -> reread(header));
        assertThrows(MalformedException.class, () -> reread(header));
    }
}
