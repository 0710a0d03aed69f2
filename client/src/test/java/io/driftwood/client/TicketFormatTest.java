package io.driftwood.client;

import static io.driftwood.client.Stage.id;
import static io.driftwood.client.Stage.ok;
import static io.driftwood.client.Stage.result;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Golden bytes. Users keep tickets in systems of their own, so nothing rewrites these. */
class TicketFormatTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String CLUSTER_99_SHARD_2 = "6300000000000000" + "0200";

    private final Stage stage = new Stage();
    private final Scope scope = stage.heap.scope();

    @Test
    void aTicketIsItsClusterItsShardAndItsNumber() {
        var ticket = scope.async().issueTicket(stage.lend(scope, id(2, 5)), Duration.ofSeconds(1));
        var write = stage.one(MessageType.WRITE);
        stage.reply(write, ok());
        String number = HEX.formatHex(write.requests().get(0), 9, 17);
        assertEquals(CLUSTER_99_SHARD_2 + number, HEX.formatHex(result(ticket)));
    }

    @Test
    void aTicketThatWasKeptIsRedeemedAtItsShard() {
        var unused = scope.async().redeem(HEX.parseHex(CLUSTER_99_SHARD_2 + "0102030405060708"));
        var write = stage.one(MessageType.WRITE);
        assertEquals(2, write.group());
        assertEquals("1f" + "0102030405060708", HEX.formatHex(write.requests().get(0)));
    }
}
