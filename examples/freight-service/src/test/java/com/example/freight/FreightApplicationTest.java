package com.example.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.springframework.boot.test.context.SpringBootTest.WebEnvironment.RANDOM_PORT;
import static org.springframework.http.MediaType.APPLICATION_JSON;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.EmbeddedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.web.server.LocalServerPort;
import org.springframework.web.client.HttpClientErrorException;
import org.springframework.web.client.HttpServerErrorException;
import org.springframework.web.client.RestClient;

/** The whole service, over HTTP. One property gives it a cluster inside this JVM. */
@SpringBootTest(webEnvironment = RANDOM_PORT, properties = "driftwood.embedded.enabled=true")
class FreightApplicationTest {
    private final UUID id = UUID.randomUUID();
    private final String address;
    private final RestClient http;

    FreightApplicationTest(@LocalServerPort int port) {
        address = "http://localhost:" + port;
        http = RestClient.create(address);
    }

    @Test
    void aShipmentIsBookedFoundAndCancelled() {
        book("Hull", "Rotterdam");
        assertThat(get("/terminals/Rotterdam/shipments")).contains(id.toString(), "\"price\":499.00", "BOOKED");
        assertThat(get("/terminals/Hull/sailings?from=2030-01-07T00:00:00Z&until=2030-01-08T00:00:00Z"))
                .contains("\"freeSlots\":8");

        http.delete().uri("/shipments/" + id).retrieve().toBodilessEntity();
        assertThatThrownBy(() -> get("/shipments/" + id)).isInstanceOf(HttpClientErrorException.NotFound.class);
    }

    @Test
    void aCustomerIsToldOfEachChange() throws IOException {
        book("Vigo", "Dakar");
        URL updates = URI.create(address + "/shipments/" + id + "/updates").toURL();
        try (var stream = new BufferedReader(new InputStreamReader(updates.openStream()))) {
            var events = stream.lines().filter(line -> line.startsWith("data:")).iterator();
            assertThat(events.next()).contains("BOOKED");

            send(http.post().uri("/shipments/" + id + "/scans"), """
                    {"terminal": "Vigo", "at": "2030-01-07T05:00:00Z", "status": "LOADED"}""");
            assertThat(events.next()).contains("LOADED");

            // A job for a shipment that nobody has booked does not hold up the next.
            for (UUID shipment : List.of(UUID.randomUUID(), id))
                send(http.post().uri("/scans"), """
                        {"shipment": "%s", "scan": {"terminal": "Dakar", "at": "2030-01-08T05:00:00Z", "status": "DELIVERED"}}""".formatted(shipment));
            assertThat(events.next()).contains("DELIVERED");

            http.delete().uri("/shipments/" + id).retrieve().toBodilessEntity();
            assertThat(events).isExhausted();
        }
    }

    @Test
    void aScanThatCannotBeRecordedIsSetAside(@Autowired ScanInbox inbox, @Autowired Schema schema)
            throws InterruptedException {
        book("Oslo", "Leith");
        String tooLong = "x".repeat(1_700_000);
        Instant noon = Instant.parse("2030-01-07T12:00:00Z");
        // The second is late, and so needs a commit with both in it, which is too large.
        var late = new ScanInbox.Job(id, new Scan(tooLong, noon.minusSeconds(1), Shipment.Status.LOADED));
        inbox.add(new ScanInbox.Job(id, new Scan(tooLong, noon, Shipment.Status.LOADED)));
        inbox.add(late);
        try (TypedScope scope = schema.scope()) {
            Ref aside = scope.raw().getRoot(ScanInbox.SET_ASIDE);
            var found = scope.receive(aside, ScanInbox.Job.class, Duration.ofSeconds(30));
            assertThat(found.map(job -> job.scan().at())).contains(late.scan().at());
        }
        String scan = """
                {"shipment": "%s", "scan": {"terminal": "%s", "at": "2030-01-08T05:00:00Z", "status": "DELIVERED"}}""";
        assertThatThrownBy(() -> send(http.post().uri("/scans"), scan.formatted(id, tooLong)))
                .isInstanceOf(HttpClientErrorException.Conflict.class);

        // Handed in again, it gets another try. Its shipment has gone by then, so only the unreadable job is set aside.
        http.delete().uri("/shipments/" + id).retrieve().toBodilessEntity();
        inbox.add(late);
        try (TypedScope scope = schema.scope()) {
            scope.raw().send(scope.raw().getRoot(ScanInbox.ROOT), new byte[] {42});
            var found = scope.raw().receive(scope.raw().getRoot(ScanInbox.SET_ASIDE), Duration.ofSeconds(30));
            assertThat(found.map(job -> job.bytes().length)).contains(1);
        }
    }

    @Test
    void callsAreMeasured() {
        book("Cork", "Brest");
        assertThat(get("/actuator/metrics/driftwood.calls?tag=kind:transaction&tag=outcome:ok"))
                .contains("TOTAL_TIME");
        assertThat(get("/actuator/metrics/driftwood.connection.nodes")).contains("\"value\":3.0");
    }

    @Test
    void itIsUnavailableOnlyWhileMostNodesAreDown(@Autowired EmbeddedCluster cluster) {
        book("Genoa", "Tunis");
        cluster.node(1).stop();
        assertThat(get("/actuator/health/driftwood")).contains("UP");

        cluster.node(2).kill();
        assertThatThrownBy(() -> get("/actuator/health/driftwood")).hasMessageContaining("DOWN");
        assertThatThrownBy(() -> get("/shipments/" + id))
                .isInstanceOf(HttpServerErrorException.ServiceUnavailable.class);

        cluster.awaitSettled();
        assertThat(get("/actuator/health/driftwood")).contains("UP");
        assertThat(get("/shipments/" + id)).contains("Tunis");
    }

    @Test
    void itGoesOnAfterItsLeaseHasRunOut(@Autowired EmbeddedCluster cluster, @Autowired Driftwood heap)
            throws Exception {
        book("Riga", "Kiel");
        CountDownLatch rejoined = new CountDownLatch(1);
        heap.afterEachRejoin(rejoined::countDown);

        cluster.expire(heap);
        rejoined.await();
        assertThat(get("/terminals/Kiel/shipments")).contains(id.toString());
    }

    private void book(String from, String to) {
        String departure = """
                {"terminal": "%s", "at": "2030-01-07T06:00:00Z"}""".formatted(from);
        send(http.post().uri("/sailings"), """
                {"departure": %s, "to": "%s", "takes": "PT20H", "pricePerSlot": 249.50, "freeSlots": 10}""".formatted(departure, to));
        send(http.put().uri("/shipments/" + id), """
                {"customer": "Acme", "containers": 2, "departures": [%s]}""".formatted(departure));
    }

    private static void send(RestClient.RequestBodySpec request, String json) {
        request.contentType(APPLICATION_JSON).body(json).retrieve().toBodilessEntity();
    }

    private String get(String path) {
        return http.get().uri(path).retrieve().body(String.class);
    }
}
