package com.example.freight;

import io.driftwood.client.ClosedException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Watch;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.DeleteMapping;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

@RestController
class FreightController {
    private final Timetable timetable;
    private final Shipments shipments;
    private final ScanInbox inbox;

    FreightController(Timetable timetable, Shipments shipments, ScanInbox inbox) {
        this.timetable = timetable;
        this.shipments = shipments;
        this.inbox = inbox;
    }

    @PostMapping("/sailings")
    @ResponseStatus(HttpStatus.CREATED)
    void addSailing(@RequestBody Sailing sailing) {
        timetable.add(sailing);
    }

    @GetMapping("/terminals/{terminal}/sailings")
    List<Sailing> departures(@PathVariable String terminal, @RequestParam Instant from, @RequestParam Instant until) {
        return timetable.departures(terminal, from, until);
    }

    @GetMapping("/terminals/{terminal}/shipments")
    List<Shipment> through(@PathVariable String terminal) {
        return shipments.through(terminal);
    }

    @PutMapping("/shipments/{id}")
    Shipment book(@PathVariable UUID id, @RequestBody Booking booking) {
        return shipments.book(id, booking);
    }

    @GetMapping("/shipments/{id}")
    ResponseEntity<Shipment> find(@PathVariable UUID id) {
        return ResponseEntity.of(shipments.find(id));
    }

    @DeleteMapping("/shipments/{id}")
    @ResponseStatus(HttpStatus.NO_CONTENT)
    void cancel(@PathVariable UUID id) {
        shipments.cancel(id);
    }

    @PostMapping("/shipments/{id}/scans")
    @ResponseStatus(HttpStatus.NO_CONTENT)
    void record(@PathVariable UUID id, @RequestBody Scan scan) {
        scan.checkSize();
        shipments.record(id, scan);
    }

    /** For a terminal that does not wait. Some instance will record the scan, even if this one is killed. */
    @PostMapping("/scans")
    @ResponseStatus(HttpStatus.ACCEPTED)
    void handIn(@RequestBody ScanInbox.Job job) {
        job.scan().checkSize();
        inbox.add(job);
    }

    @GetMapping("/shipments/{id}/scans")
    List<Scan> history(@PathVariable UUID id) {
        return shipments.history(id);
    }

    /** Server-sent events, until the shipment is cancelled. A browser that is cut off asks again, and is given the latest. */
    @GetMapping("/shipments/{id}/updates")
    SseEmitter updates(@PathVariable UUID id) {
        SseEmitter events = new SseEmitter();
        Watch<Shipment> watch = shipments.watch(id);
        events.onTimeout(events::complete);
        events.onCompletion(watch::close);
        Thread.startVirtualThread(() -> {
            try (watch) {
                for (Shipment shipment = watch.next(); shipment != null; shipment = watch.next()) events.send(shipment);
            } catch (ClosedException | IOException | IllegalStateException | InterruptedException ended) {
                // The browser has gone, or the service is stopping.
            } finally {
                events.complete();
            }
        });
        return events;
    }

    @ExceptionHandler
    ProblemDetail rejected(RejectedException e) {
        return ProblemDetail.forStatusAndDetail(HttpStatus.CONFLICT, e.getMessage());
    }

    /** The cluster is out of reach, or too busy. Any of our requests can safely be made again. */
    @ExceptionHandler({RefusedException.class, OutcomeUnknownException.class, ExpiredException.class})
    ProblemDetail unavailable(DriftwoodException e) {
        return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, e.getMessage());
    }
}
