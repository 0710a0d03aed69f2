package io.driftwood.transport;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.transport.ReadBudget.Source;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RelayMessage;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, from its hello to its end.
 *
 * <p>After a long partition TCP may wait a minute before it tries again, so silence is judged here. Whoever receives
 * part of a frame, and has sent nothing for {@link #QUIET_NS}, answers with an empty frame. So whoever sends after
 * hearing nothing for that long is owed something, and closes the connection if it does not come. An idle connection
 * costs no packets, and a busy one no extra ones. The wait is counted in sweeps, so our own pause condemns nobody.
 * Over a long way it is two round trips.
 */
final class TcpConnection extends ChannelInboundHandlerAdapter implements FrameDecoder.FrameHandler, LinkConnection {
    private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);
    private static final long QUIET_NS = 250_000_000;
    private static final long CONNECT_TIMEOUT_NS = 900_000_000;
    private static final int DIALED_PATIENCE_SWEEPS = 4;
    private static final int HELLO_PATIENCE_SWEEPS = 8;
    /** For TLS handshakes, for a patient dial, and for the side that accepted, which closes only to free memory. */
    private static final int LONG_PATIENCE_SWEEPS = 40;

    private static final int RENEWAL_SWEEPS = 40;

    /** More than this would seldom fit in the socket. */
    private static final int MAX_LENT_BYTES = 512 << 10;

    private static final byte[] EMPTY = {};

    private final SocketContext context;
    private final Sockets sockets;
    private final Channel channel;
    private final DialedLink.@Nullable Attempt dialer;
    private final FrameDecoder decoder = new FrameDecoder(this);
    /** Of an accepted connection, until its hello. */
    private @Nullable Handshake handshake;

    // Its entry in SocketContext.callers, if a node has dialled it.
    private String callerName = "";
    private @Nullable InetSocketAddress callerAddress;

    /** Those that TLS was set up with, or later ones that have been found to admit its peer too. */
    private CredentialSet credentials;

    /** What this side has shown. */
    private final List<X509Certificate> ownChain;

    private int sweepsToRenewal = ThreadLocalRandom.current().nextInt(RENEWAL_SWEEPS);
    private @Nullable SocketLink link;
    private @Nullable LentWrite lentWrite;
    private boolean closed;
    private long heardNs;
    private long sentNs;

    /** When the actor last had a frame from here, or word of one. */
    private long toldNs = System.nanoTime();

    /** The hello's, or that of the first frames after it if that is less: the peer may only have been paused. */
    private long roundTripNs;

    /** When those frames left, until something has been heard. */
    private @Nullable Long firstSentNs;

    private boolean hasSentFrames;
    private boolean sawFrame;
    private boolean owesAnswer;
    private boolean awaitsAnswer = true;
    private int silentSweeps;
    private boolean condemned;

    TcpConnection(Sockets sockets, Channel channel, DialedLink.@Nullable Attempt dialer, CredentialSet credentials) {
        this.credentials = credentials;
        ownChain = credentials.ownChain();
        this.sockets = sockets;
        this.context = sockets.context;
        this.channel = channel;
        this.dialer = dialer;
        if (dialer == null) {
            handshake = new Handshake(this::receivedFromStranger, this::close);
            channel.pipeline().addFirst(handshake);
            sockets.admission.handshakeBegan();
        } else {
            context.loop.schedule(CONNECT_TIMEOUT_NS, () -> {
                if (!closed && !channel.isActive()) giveUp();
            });
        }
        channel.closeFuture().addListener(done -> close());
    }

    private void receivedFromStranger(Handshake stranger) {
        // TLS goes on reading for a while after a close, and by then nothing is charged for it.
        if (closed) stranger.close();
        else sockets.admission.received(stranger);
    }

    Source source() {
        if (link == null) return Source.STRANGER;
        if (link.role() == Link.Role.NODE) return Source.NODE;
        if (decoder.isDropping()) return Source.DROPPED_FRAME;
        return decoder.awaitsMuch() ? Source.ADMITTED_FRAME : Source.CLIENT;
    }

    @Override
    public void channelActive(ChannelHandlerContext handler) {
        if (credentials.dialing() == null) sendHello();
    }

    /** Under TLS this waits for the handshake, since the token is for nodes alone. */
    private void sendHello() {
        if (dialer == null) return;
        String distrust = whyDistrusted();
        if (distrust.isEmpty()) greet(context.hello.showing(dialer.token).write());
        else refuse(distrust);
    }

    @Override
    public void channelRead(ChannelHandlerContext handler, Object message) {
        ByteBuf buffer = (ByteBuf) message;
        try {
            context.counters.packetsReceived++;
            context.counters.bytesReceived += buffer.readableBytes();
            heardNs = context.loop.beginTurn();
            context.reads.spend(source(), buffer.readableBytes(), heardNs);
            context.loop.reap(heardNs);
            sawFrame = false;
            while (buffer.isReadable() && !closed) {
                int count = Math.min(buffer.readableBytes(), context.scratch.length);
                buffer.readBytes(context.scratch, 0, count);
                decoder.take(context.scratch, count);
            }
            if (link != null) heard(link);
        } catch (MalformedException e) {
            if (link == null) refuse(String.valueOf(e.getMessage()));
            else link.reject(e);
        } catch (Throwable e) {
            context.loop.fail(e); // Netty would swallow it
        } finally {
            buffer.release();
        }
    }

    private void heard(SocketLink open) {
        awaitsAnswer = false;
        silentSweeps = 0;
        if (sawFrame) toldNs = heardNs;
        if (decoder.isMidFrame() && open.role() == Link.Role.NODE && heardNs - toldNs >= Actor.ARRIVING_NS) {
            toldNs = heardNs;
            context.loop.arriving(dialer == null ? callerName : dialer.link().address);
        }
        if (firstSentNs != null) roundTripNs = Math.min(roundTripNs, heardNs - firstSentNs);
        firstSentNs = null;
        if ((sawFrame || decoder.isMidFrame()) && heardNs - sentNs >= QUIET_NS) {
            owesAnswer = true;
            open.needsAttention();
        }
    }

    @Override
    public int maxFrameBytes() {
        return link == null ? Hello.MAX_BYTES : Link.MAX_FRAME_BYTES;
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
        if (closed || length == 0) return;
        Reader frame = context.reader.wrap(bytes, offset, length);
        if (link != null) {
            sawFrame = true;
            if (link.role() == Link.Role.NODE) context.loop.receive(link, frame);
            else fromClient(link, frame);
        } else if (dialer != null) {
            answered(dialer, frame);
        } else {
            greeted(Hello.read(frame, context.hello.versions()));
        }
    }

    private void fromClient(SocketLink client, Reader frame) {
        if (!context.reads.hasTimeForClientFrame() && !MessageType.goesFirst(RelayMessage.innermostType(frame))) {
            context.counters.framesDropped++;
            context.complain("dropped a frame from " + client + ": its frames are taking too long");
            return;
        }
        context.loop.receive(client, frame);
        long nowNs = System.nanoTime();
        context.reads.clientFrameEnded(nowNs);
        context.loop.reap(nowNs);
    }

    @Override
    public void droppedFrame() {
        sawFrame = true;
        context.counters.framesDropped++;
        context.complain("dropped a frame from " + link + ": the memory for frames that are arriving is used up");
    }

    private void answered(DialedLink.Attempt attempt, Reader answer) {
        int newestVersion = Hello.newestIn(answer);
        String refusal = Hello.readRefusal(answer);
        if (refusal.isEmpty()) refusal = whyDistrusted();
        if (!refusal.isEmpty()) {
            refuse(refusal);
            return;
        }
        context.credentials.welcomed(attempt.token);
        roundTripNs = heardNs - sentNs;
        long process = answer.i64();
        String advertised = answer.string();
        String cluster = answer.hasMore() ? answer.string() : "";
        long clusterId = answer.hasMore() ? answer.i64() : 0;
        if (attempt.isKept(advertised, cluster, clusterId)) open(attempt.link(), process, newestVersion);
        else close();
    }

    private void greeted(Hello hello) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        String token = tls == null ? "" : Credentials.digest(hello.token());
        String refusal = context.credentials
                .current()
                .refusal(hello.role(), token, tls != null, !peerChain().isEmpty());
        if (refusal.isEmpty() && hello.role() == Link.Role.NODE) refusal = whyDistrusted();
        if (refusal.isEmpty()) refusal = sockets.admission.refusal(hello.role());
        if (!refusal.isEmpty()) {
            refuse(refusal);
            return;
        }
        if (hello.role() == Link.Role.NODE && channel.remoteAddress() instanceof InetSocketAddress from) {
            callerName = hello.advertised();
            callerAddress = from;
            context.callers.put(callerName, from);
        }
        greet(context.hello.answer(""));
        // The name goes into logs, so only a node is taken at its word.
        Object where = hello.role() == Link.Role.NODE && !hello.advertised().isEmpty()
                ? hello.advertised()
                : channel.remoteAddress();

        open(
                new AcceptedLink(
                        context, hello.role(), token, hello.role().name().toLowerCase(Locale.ROOT) + " " + where),
                hello.process(),
                hello.versions().newest());
    }

    /** Empty unless the peer has shown a certificate. */
    private List<X509Certificate> peerChain() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) return List.of();
        try {
            return Stream.of(tls.engine().getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (SSLPeerUnverifiedException e) {
            return List.of();
        }
    }

    /** Why a peer that was once let in would not be now, or nothing. */
    private String whyUnwelcome(SocketLink open) {
        if (open.newestVersion < context.hello.versions().oldest())
            return "the cluster has left its version of the protocol behind";
        CredentialSet current = context.credentials.current();
        if (current == credentials) return "";
        if (!current.refusal(open.role(), open.token(), true, true).isEmpty()) return "its token has been withdrawn";
        String distrust = open.role() == Link.Role.NODE ? whyDistrusted() : "";
        if (distrust.isEmpty()) credentials = current;
        return distrust;
    }

    /** TLS has checked a node's certificate against the authorities that there were when the connection began. */
    private String whyDistrusted() {
        CredentialSet current = context.credentials.current();
        List<X509Certificate> chain = peerChain();
        if (current != credentials && !current.stillTrusts(chain, credentials))
            return "the authority of the certificate that it showed has been withdrawn";
        return chain.isEmpty() ? "" : current.whyNoNode(chain.get(0));
    }

    private void open(SocketLink opened, long process, int newestVersion) {
        if (closed) return;
        if (handshake != null) channel.pipeline().remove(handshake);
        endHandshake();
        TlsHandler tls = channel.pipeline().get(TlsHandler.class);
        if (tls != null) tls.opened(channel.pipeline().context(tls));
        sockets.admission.opened();
        Account input = context.memory.open(opened.role() == Link.Role.NODE ? Use.NODE_INPUT : Use.CLIENT_INPUT);
        decoder.chargeTo(new BufferCharge(input, opened.role()));
        link = opened;
        opened.newestVersion = newestVersion;
        opened.opened(this);
        sockets.deduper.add(opened, process);
    }

    private void endHandshake() {
        if (handshake != null) sockets.admission.handshakeEnded(handshake);
        handshake = null;
    }

    private void greet(Writer frame) {
        ByteBuf buffer = context.allocator.directBuffer(4 + frame.length());
        buffer.writeIntLE(frame.length()).writeBytes(frame.array(), 0, frame.length());
        sentNs = System.nanoTime();
        channel.writeAndFlush(buffer, channel.voidPromise());
    }

    private void refuse(String why) {
        if (closed) return;
        if (dialer != null) {
            dialer.refused(why);
        } else {
            context.counters.peersRefused++;
            context.complain("refused " + channel.remoteAddress() + ": " + why);
            greet(context.hello.answer(why));
        }
        close();
    }

    @Override
    public void write(SendBuffer sendBuffer) {
        if (lentWrite != null && !lentWrite.takeBack()) {
            sockets.waitForSender(Objects.requireNonNull(link));
            return;
        }
        boolean hasFrames = sendBuffer.bytes() > 0;
        if (owesAnswer && !hasFrames) sendBuffer.add(EMPTY, 0, 0);
        owesAnswer = false;
        int written = writeOrLend(sendBuffer);
        sendBuffer.setUnwrittenBytes(unwrittenBytes());
        if (written > 0) {
            sentNs = context.writingNs;
            context.counters.packetsSent++;
            context.counters.bytesSent += written;
        }
        if (hasFrames && !hasSentFrames) firstSentNs = context.writingNs;
        hasSentFrames |= hasFrames;
        if (hasFrames && context.writingNs - heardNs >= QUIET_NS) awaitsAnswer = true;
    }

    private int writeOrLend(SendBuffer sendBuffer) {
        SendThread sender = sockets.sender;
        boolean suits = sockets.isLending && sendBuffer.bytes() > 0 && sendBuffer.bytes() <= MAX_LENT_BYTES;
        if (sender == null || !suits || closed || unwrittenBytes() > 0) return sendBuffer.writeTo(channel);
        if (lentWrite == null) lentWrite = sender.attach(channel);
        if (lentWrite == null) return sendBuffer.writeTo(channel);
        lentWrite.gather();
        int written = sendBuffer.writeTo(channel);
        sender.lend(lentWrite);
        return written;
    }

    @Override
    public int unwrittenBytes() {
        long bytes = channel.isWritable()
                ? Sockets.WATER_MARK.high() + 1 - channel.bytesBeforeUnwritable()
                : Sockets.WATER_MARK.low() + channel.bytesBeforeWritable();
        return channel.isActive() ? (int) bytes + (lentWrite == null ? 0 : lentWrite.lentBytes()) : 0;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handler) {
        if (link != null && channel.isWritable()) link.needsAttention();
    }

    void sweep() {
        decoder.sweep();
        if (handshake != null) handshake.sweep();
        String unwelcome = link == null ? "" : whyUnwelcome(link);
        if (!unwelcome.isEmpty()) {
            context.complain("closed the link with " + link + ": " + unwelcome);
            // All of a node's connections may be due at once.
            context.deferred.add(this::close);
            return;
        }
        if (isToBeRenewed() && sweepsToRenewal-- == 0) context.deferred.add(this::close);
        if (link != null) {
            link.sendBuffer.setUnwrittenBytes(unwrittenBytes());
            if (link.sendBuffer.isStalled()) {
                context.complain("closed the link with " + link
                        + ": it reads too slowly, and the memory for frames that are leaving is running out");
                close();
                return;
            }
        }
        if (awaitsAnswer) silentSweeps++;
        if (condemned || !isSilent()) return;
        condemned = true;
        context.deferred.add(this::closeIfSilent);
    }

    /**
     * The authority that it was made under is about to be withdrawn. That would close all the connections between nodes at once, and no
     * leader would outlast so many handshakes. So each is made again before, at a moment of its own.
     */
    private boolean isToBeRenewed() {
        return link != null
                && link.role() == Link.Role.NODE
                && context.credentials.current().hasOtherIssuerThan(ownChain);
    }

    private boolean isSilent() {
        if (handshake != null && handshake.isOverdue() && sockets.isCrowded()) return true;
        return awaitsAnswer && silentSweeps > patienceSweeps();
    }

    private void closeIfSilent() {
        condemned = false;
        if (!isSilent()) return;
        Object peer = channel.remoteAddress();
        LoopThread.callBack(() -> LOG.debug("{} is silent", peer));
        giveUp();
    }

    private void giveUp() {
        if (link != null || dialer == null || silentSweeps > LONG_PATIENCE_SWEEPS || !dialer.goesOnPatiently()) close();
    }

    private int patienceSweeps() {
        if (link != null && link.twin != null) return DIALED_PATIENCE_SWEEPS;
        if (dialer == null) return LONG_PATIENCE_SWEEPS;
        if (link != null) {
            long twoTripsSweeps = Math.min(LONG_PATIENCE_SWEEPS, 2 * roundTripNs / Sockets.SWEEP_NS);
            return (int) Math.max(DIALED_PATIENCE_SWEEPS, twoTripsSweeps);
        }
        return credentials.dialing() == null && !dialer.isPatient() ? HELLO_PATIENCE_SWEEPS : LONG_PATIENCE_SWEEPS;
    }

    /** A failed handshake is announced here, and closes the channel, before it is thrown. */
    @Override
    public void userEventTriggered(ChannelHandlerContext handler, Object event) {
        if (!(event instanceof SslHandshakeCompletionEvent ended)) return;
        if (ended.isSuccess()) sendHello();
        else exceptionCaught(handler, ended.cause());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handler, Throwable thrown) {
        Throwable cause = thrown.getCause() instanceof SSLException ? thrown.getCause() : thrown;
        if (cause instanceof Error) context.loop.fail(cause);
        else if (link == null && cause instanceof NotSslRecordException) refuse("the node does not use TLS");
        else if (link == null && cause instanceof SSLHandshakeException) refuse(Credentials.explain(cause));
        // TLS goes on reading for a while after a close, and by then a loop that is ending has stopped its helpers.
        else if (!closed && !(cause instanceof IOException))
            context.complain(channel.remoteAddress() + " failed: " + cause);
        close();
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        sockets.connections.remove(this);
        endHandshake();
        decoder.close();
        if (link != null) sockets.admission.closed();
        if (lentWrite != null) Objects.requireNonNull(sockets.sender).detach(lentWrite);
        channel.close();
        context.callers.remove(callerName, callerAddress);
        SocketLink ended = link;
        link = null;
        if (ended == null) {
            if (dialer != null) dialer.failed();
            return;
        }
        sockets.deduper.remove(ended);
        ended.closed();
    }
}
