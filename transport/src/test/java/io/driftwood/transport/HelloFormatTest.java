package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.platform.Link.Role;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Golden bytes. Any two versions must be able to tell each other that they differ, so nothing rewrites these. */
class HelloFormatTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String DRFT = "44524654";
    private static final String NINE = "0900";
    private static final String TEN = "0a00";
    private static final String MIDDLE = "02" + "03000000613a31" + "0100000074" + "0900000000000000";
    private static final Hello HELLO = new Hello(Role.OPERATOR, "a:1", "t", 9, new VersionRange(9, 10), "", 0);

    @Test
    void aHello() {
        String bytes = DRFT + NINE + MIDDLE + TEN;
        assertEquals(bytes, HEX.formatHex(HELLO.write().toArray()));
        assertEquals(HELLO, read(bytes, 9, 9));
        assertEquals(HELLO, read(bytes, 10, 11));
        var refusal = assertThrows(MalformedException.class, () -> read(bytes, 11, 12));
        assertEquals("this node speaks protocol version 11 to 12, not 9 to 10", refusal.getMessage());
    }

    @Test
    void aHelloOfOneVersion() {
        assertEquals(new VersionRange(9, 9), read(DRFT + NINE + MIDDLE, 9, 10).versions());
        assertThrows(MalformedException.class, () -> read(DRFT + NINE + MIDDLE, 10, 10));
    }

    private static Hello read(String bytes, int oldest, int newest) {
        return Hello.read(Reader.of(HEX.parseHex(bytes)), new VersionRange(oldest, newest));
    }

    @Test
    void itsAnswer() {
        String bytes = DRFT + TEN + "020000006e6f" + "0900000000000000";
        assertEquals(bytes, HEX.formatHex(HELLO.answer("no").toArray()));
    }

    @Test
    void aWelcomeIsThatOfVersionTenWithTheClustersNameAndIdAtItsEnd() {
        String bytes = DRFT + TEN + "00000000" + "0900000000000000" + "03000000613a31";
        Hello named = HELLO.offering(HELLO.versions(), "c", 7);
        assertEquals(
                bytes + "0100000063" + "0700000000000000",
                HEX.formatHex(named.answer("").toArray()));
    }

    @Test
    void aRefusalFromAnyVersion() {
        assertEquals("no", Hello.readRefusal(Reader.of(HEX.parseHex("44524654" + "ffff" + "020000006e6f"))));
    }
}
