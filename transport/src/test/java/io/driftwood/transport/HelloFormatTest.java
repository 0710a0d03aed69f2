package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.platform.Link.Role;
import io.driftwood.wire.Reader;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Golden bytes. Any two versions must be able to tell each other that they differ, so nothing rewrites these. */
class HelloFormatTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String DRFT_AND_VERSION =
            "44524654" + HEX.toHexDigits(Short.reverseBytes((short) Hello.VERSION));
    private static final Hello HELLO = new Hello(Role.OPERATOR, "a:1", "t", 9);

    @Test
    void aHello() {
        String bytes = DRFT_AND_VERSION + "02" + "03000000613a31" + "0100000074" + "0900000000000000";
        assertEquals(bytes, HEX.formatHex(HELLO.write().toArray()));
        assertEquals(HELLO, Hello.read(Reader.of(HEX.parseHex(bytes))));
    }

    @Test
    void itsAnswer() {
        String bytes = DRFT_AND_VERSION + "020000006e6f" + "0900000000000000";
        assertEquals(bytes, HEX.formatHex(HELLO.answer("no").toArray()));
    }

    @Test
    void aWelcome() {
        String bytes = DRFT_AND_VERSION + "00000000" + "0900000000000000" + "03000000613a31";
        assertEquals(bytes, HEX.formatHex(HELLO.answer("").toArray()));
    }

    @Test
    void aRefusalFromAnyVersion() {
        assertEquals("no", Hello.readRefusal(Reader.of(HEX.parseHex("44524654" + "ffff" + "020000006e6f"))));
    }
}
