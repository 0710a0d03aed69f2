package io.driftwood.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.driftwood.transport.Address;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/**
 * Just enough HTTP for probes and scrapers: one request on each connection, and a page of text. When it has as many
 * connections as it may (M1), a new one takes the place of the oldest. The JDK's server turns the new one away, so there a few
 * idle connections would fail a node's health checks, and have it restarted.
 */
public final class PageServer implements AutoCloseable {
    static final int MAX_CONNECTIONS = 64;
    private static final int MAX_REQUEST_BYTES = 16 << 10;
    private static final int IDLE_MS = 10_000;
    private static final long ACCEPT_RETRY_NS = 100_000_000;

    public record Page(int code, String text) {}

    private final ServerSocket listener = new ServerSocket();
    private final BiFunction<String, String, Page> pages;
    private final SequencedSet<Socket> open = new LinkedHashSet<>();

    /** A thread outlasts its connection while it waits for a page. */
    private final ExecutorService threads;

    /**
     * @param pages by their paths and queries
     * @throws IllegalArgumentException if it can't listen there
     */
    public static PageServer serve(Address address, BiFunction<String, String, Page> pages) {
        try {
            return new PageServer(address.resolve(), pages);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
        }
    }

    PageServer(InetSocketAddress address, BiFunction<String, String, Page> pages) throws IOException {
        this(address, pages, Thread.ofPlatform().name("driftwood-http").daemon().factory());
    }

    PageServer(InetSocketAddress address, BiFunction<String, String, Page> pages, ThreadFactory factory)
            throws IOException {
        this.pages = pages;
        threads =
                new ThreadPoolExecutor(0, 4 * MAX_CONNECTIONS, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), factory);
        listener.bind(address, MAX_CONNECTIONS);
        threads.execute(this::accept);
    }

    int port() {
        return listener.getLocalPort();
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                admit(listener.accept());
            } catch (IOException e) {
                LockSupport.parkNanos(ACCEPT_RETRY_NS); // The process may be out of descriptors.
            }
        }
    }

    private synchronized void admit(Socket socket) {
        if (open.size() == MAX_CONNECTIONS) drop(open.getFirst());
        open.add(socket);
        try {
            threads.execute(() -> serve(socket));
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            drop(socket);
        }
    }

    private synchronized void drop(Socket socket) {
        open.remove(socket);
        try {
            socket.close();
        } catch (IOException e) {
            // It is closed all the same.
        }
    }

    private void serve(Socket socket) {
        try {
            socket.setSoTimeout(IDLE_MS);
            String[] words =
                    readHead(new BufferedInputStream(socket.getInputStream())).split(" ", 3);
            Page page = words.length < 3 ? new Page(400, "that is not HTTP\n") : page(words[1]);
            write(page, !words[0].equals("HEAD"), socket.getOutputStream());
        } catch (IOException e) {
            // The caller has gone, or has lost its place.
        } finally {
            drop(socket);
        }
    }

    private Page page(String target) {
        String[] parts = target.split("\\?", 2);
        return pages.apply(parts[0], parts.length == 1 ? "" : parts[1]);
    }

    /** The request's line and headers, up to the empty line. */
    private static String readHead(InputStream in) throws IOException {
        var head = new StringBuilder();
        for (int count = 0; count < MAX_REQUEST_BYTES; count++) {
            int next = in.read();
            if (next < 0) break;
            if (next == '\n' && !head.isEmpty() && head.charAt(head.length() - 1) == '\n') return head.toString();
            if (next != '\r') head.append((char) next);
        }
        throw new IOException("the request does not end");
    }

    private static void write(Page page, boolean withBody, OutputStream out) throws IOException {
        byte[] body = page.text().getBytes(UTF_8);
        String head = "HTTP/1.1 " + page.code() + (page.code() == 200 ? " OK" : " Error")
                + "\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8"
                + "\r\nContent-Length: " + body.length
                + "\r\nConnection: close\r\n\r\n";
        out.write(head.getBytes(ISO_8859_1));
        if (withBody) out.write(body);
    }

    @Override
    public synchronized void close() {
        threads.shutdown();
        while (!open.isEmpty()) drop(open.getFirst());
        try {
            listener.close();
        } catch (IOException e) {
            // It is closed all the same.
        }
    }
}
