package io.driftwood.torture.hostile;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Frames over one socket, each after its length. */
final class RawConnection implements Closeable {
    /** No more of a frame is kept, or hundreds of large replies would fill torture's own heap. */
    private static final int MAX_KEPT_BYTES = 64 << 10;

    private final Socket tcp;
    private final DataInputStream in;
    private final OutputStream out;

    /** @param outer the same socket, or TLS over it */
    RawConnection(Socket tcp, Socket outer) throws IOException {
        this.tcp = tcp;
        in = new DataInputStream(new BufferedInputStream(outer.getInputStream()));
        out = outer.getOutputStream();
    }

    /** The tail is not copied, so many connections can share a large one. */
    void send(RawBytes head, byte[] tail) throws IOException {
        byte[] first = head.toArray();
        write(new RawBytes().i32(first.length + tail.length).raw(first).toArray());
        write(tail);
    }

    void send(RawBytes frame) throws IOException {
        send(frame, new byte[0]);
    }

    void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    /** The start of the next frame that is not empty. */
    ByteBuffer receive() throws IOException {
        int length = 0;
        while (length == 0) length = Integer.reverseBytes(in.readInt());
        byte[] kept = new byte[Math.min(length, MAX_KEPT_BYTES)];
        in.readFully(kept);
        in.skipNBytes((long) length - kept.length);
        return ByteBuffer.wrap(kept).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void close() throws IOException {
        tcp.close();
    }
}
