package io.driftwood.directory.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.LeaseRange;
import io.driftwood.directory.ProgramTable;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.platform.Link;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ConfirmJoinMessage;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.JoinConfirmedMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.JoinRefusedMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.RenewedMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator's dealings with programs during one term. Renewals are not logged, but silences are (T3). */
final class LeaseManager {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseManager.class);
    private static final int MAX_JOINING = 1024;
    private static final LeaseRange PROVISIONAL = LeaseRange.exactly(ConfirmJoinMessage.PROVISIONAL_LEASE_MS);

    /** However short its lease, a program has this long to report: it may hold millions of handles, or wait for a failover. */
    private static final long MIN_REPORT_MS = 30_000;

    private final DirectoryState state;
    private final ProposalQueue proposals;
    private final DirectoryHost host;
    private final LongSupplier clockNs;
    private final IntToLongFunction overdueNs;
    private final Consumer<Consumer<int[]>> fence;
    private final Map<Integer, LeaseState> leases = new HashMap<>();
    private final Set<Long> joining = new HashSet<>();
    private final JoinThrottle throttle = new JoinThrottle();
    private final SilenceLog silences;

    /** How many programs are joining with each token. The log has those that have joined. */
    private final Map<Integer, Integer> joiningWithToken = new HashMap<>();

    private final Writer out = new Writer();
    private long grownBytes;
    private byte[] sealedFence = {};
    private int sealedCount;

    private static final class LeaseState {
        long heardAtNs;
        long handles = -1;

        /** What the heap held when the program was last heard from, or as soon after as was known. */
        long grownBytesThen;

        boolean isConfirming;
        boolean ending;
        boolean wasRestarted;
        boolean isLeaving;
        boolean holdsMessages;
        Runnable ended = () -> {};

        @Nullable
        Link link;
    }

    /**
     * @param clockNs 0 when the term began
     * @param overdueNs how long a cycle has waited for a program's report
     * @param fence see {@link #fence}
     */
    LeaseManager(
            DirectoryState state,
            ProposalQueue proposals,
            SilenceLog silences,
            DirectoryHost host,
            LongSupplier clockNs,
            IntToLongFunction overdueNs,
            Consumer<Consumer<int[]>> fence) {
        this.fence = fence;
        this.overdueNs = overdueNs;
        this.state = state;
        this.proposals = proposals;
        this.host = host;
        this.clockNs = clockNs;
        this.silences = silences;
    }

    void join(Link from, JoinMessage join) {
        long nonce = join.nonce();
        String name = join.name();
        LeaseRange range = rangeOf(join.leaseMs());
        int token = from.token().hashCode();
        if (join.cluster() != 0 && join.cluster() != state.map().cluster()) {
            refuse(from, nonce, "the nodes that it knew now belong to another cluster");
        } else if (state.programs.joinedWith(nonce) != null) {
            sendJoined(from, nonce);
        } else if (joining.contains(nonce) || joining.size() >= MAX_JOINING) {
            return; // It asks again.
        } else if (state.programs.usersOf(token) + joiningWithToken.getOrDefault(token, 0)
                >= host.settings().programsPerToken()) {
            refuse(
                    from,
                    nonce,
                    "this token has as many programs as it may: "
                            + host.settings().programsPerToken());
        } else if (!throttle.tryJoin(from.token(), clockNs.getAsLong())) {
            refuse(from, nonce, Limit.JOIN_RATE.reached());
        } else {
            joining.add(nonce);
            joiningWithToken.merge(token, 1, Integer::sum);
            name = name.substring(0, Math.min(name.length(), ProgramTable.MAX_NAME_CHARS));
            name = name.replaceAll("\\p{Cc}", "?"); // It ends up in logs and on operators' terminals.
            proposals.commit(new DirectoryRecord.AddProgram(nonce, name, token, from.newestVersion(), range), () -> {
                joining.remove(nonce);
                joiningWithToken.merge(token, -1, Integer::sum);
                // Other lines, such as that for a root which was removed, have only its id, and outlast the program.
                ProgramTable.ProgramEntry joined = state.programs.joinedWith(nonce);
                if (joined != null) LOG.info("Program {} ({}) has joined, as {}", joined.id(), joined.name(), from);
                sendJoined(from, nonce);
            });
        }
    }

    private LeaseRange rangeOf(long leaseMs) {
        if (leaseMs < -1) throw new MalformedException("a lease can't be negative");
        return leaseMs == 0 ? host.settings().lease() : LeaseRange.exactly(leaseMs);
    }

    /** For a live program, which asks until it is answered. */
    void confirm(int id, Link from, long leaseMs) {
        LeaseRange wanted = rangeOf(leaseMs);
        LeaseState lease = lease(id);
        if (state.map().protocol() < ConfirmJoinMessage.SINCE_PROTOCOL || lease.isConfirming || lease.ending) return;
        LeaseRange present = Objects.requireNonNull(state.programs.live(id)).lease();
        if (present.equals(PROVISIONAL) && !wanted.equals(PROVISIONAL)) {
            lease.isConfirming = true;
            proposals.commit(new DirectoryRecord.SetLease(id, wanted), () -> {
                lease.isConfirming = false;
                if (state.programs.live(id) != null) confirm(id, from, leaseMs);
            });
        } else {
            silences.answer(id, () -> send(from, new JoinConfirmedMessage(present.minMs())));
        }
    }

    private void sendJoined(Link to, long nonce) {
        ProgramTable.ProgramEntry program = state.programs.joinedWith(nonce);
        if (program == null) {
            boolean hasIds = state.programs.highest() < Limit.PROGRAM_IDS.max();
            refuse(to, nonce, (hasIds ? Limit.PROGRAMS : Limit.PROGRAM_IDS).reached());
            return;
        }
        if (state.programs.live(program.id()) != null) {
            LeaseState lease = lease(program.id());
            touch(program.id());
            if (lease.link == null) lease.link = to;
        }
        long key = host.keyOf(program.id());
        silences.answer(
                program.id(),
                () -> send(
                        to,
                        new JoinedMessage(
                                nonce,
                                program.id(),
                                key,
                                program.lease().minMs(),
                                state.boundary(),
                                sealedFence(),
                                proposals.committed())));
    }

    private byte[] sealedFence() {
        ExpiredPrograms expired = state.programs.fence();
        if (expired.count() != sealedCount) sealedFence = host.seal(expired.trimmed());
        sealedCount = expired.count();
        return sealedFence;
    }

    private void refuse(Link to, long nonce, String reason) {
        send(to, new JoinRefusedMessage(nonce, reason));
    }

    /** Whether some token can bring no more programs. */
    boolean hasFullToken() {
        return state.programs.mostUsersOfAToken() >= host.settings().programsPerToken();
    }

    private LeaseState lease(int program) {
        return leases.computeIfAbsent(program, id -> new LeaseState());
    }

    /** Notes a sign of life. Returns false if the program is not live, and tells it so if it has expired. */
    boolean heard(int program, Link from) {
        if (state.programs.live(program) != null) {
            touch(program);
            return true;
        }
        // A deposed leader may not know of a program that has joined since. Only an id that it has seen can be expired.
        if (program <= state.programs.highest()) sendExpired(program, from);
        return false;
    }

    private void touch(int program) {
        silences.heard(program);
        LeaseState lease = lease(program);
        lease.heardAtNs = clockNs.getAsLong();
        lease.wasRestarted = false;
        lease.grownBytesThen = grownBytes;
    }

    /** By how much the heap has grown in this term, for saying what a silence costs. */
    void setGrownBytes(long bytes) {
        grownBytes = bytes;
    }

    void renew(int program, Link from, long handles, List<Shortage> shortages) {
        LeaseState lease = lease(program);
        lease.link = from;
        lease.handles = handles;
        silences.answer(
                program, () -> send(from, new RenewedMessage(state.map().version(), shortages, proposals.committed())));
    }

    void leave(int program, Link from, LeaveMessage message) {
        lease(program).link = from;
        lease(program).isLeaving = true;
        lease(program).holdsMessages = message.holdsMessages();
        end(program, message.boundary());
    }

    void evict(int program, Runnable done) {
        lease(program).ended = done;
        end(program, 0);
    }

    /** The programs that have been silent for so long, as of now. */
    List<Integer> silentFor(long leastMs) {
        return state.programs.all().stream()
                .map(ProgramTable.ProgramEntry::id)
                .filter(program -> silenceMs(program) >= leastMs)
                .toList();
    }

    private void end(int program, long boundary) {
        LeaseState lease = lease(program);
        if (lease.ending) return;
        lease.ending = true;
        proposals.commit(new DirectoryRecord.ExpireProgram(program, boundary), () -> {
            leases.remove(program);
            Runnable tell = () -> {
                if (lease.link != null) sendExpired(program, lease.link);
            };
            // One that did not ask to leave may still be writing, or have writes on their way.
            if (lease.isLeaving) tell.run();
            else fence(_ -> tell.run());
            // T2: its messages would otherwise stay leased until the next cycle.
            if (lease.holdsMessages) fence(_ -> {});
            lease.ended.run();
        });
    }

    /** T5: tells every shard who has expired, and then gives those that have not logged that in good time. */
    void fence(Consumer<int[]> then) {
        fence.accept(then);
    }

    private void sendExpired(int program, Link to) {
        send(to, new ExpiredMessage(program));
    }

    private void send(Link to, MessageBody body) {
        to.send(body.frame(out, Refs.DIRECTORY));
    }

    /** T3: any program may have been running while the coordinator was not. Each silence is excused once, so the dead still expire. */
    void restartAll() {
        for (ProgramTable.ProgramEntry program : state.programs.all()) {
            if (lease(program.id()).wasRestarted) continue;
            lease(program.id()).wasRestarted = true;
            silences.heard(program.id());
            lease(program.id()).heardAtNs = clockNs.getAsLong();
        }
    }

    void expireSilent() {
        silences.tick(this::silenceInTermNs);
        for (ProgramTable.ProgramEntry program : state.programs.all()) {
            if (lease(program.id()).ending) continue;
            if (!program.lease().mustEndAfter(lapseMs(program.id()))) continue;
            LOG.warn(
                    "Program {} ({}) has {} past its lease, and is expired",
                    program.id(),
                    program.name(),
                    lapse(program.id()));
            end(program.id(), 0);
        }
    }

    /** The programs that may be expired early, in order. */
    Set<Integer> pastMinimum() {
        Set<Integer> found = new TreeSet<>();
        for (ProgramTable.ProgramEntry program : state.programs.all()) {
            if (!lease(program.id()).ending && program.lease().mayEndAfter(lapseMs(program.id())))
                found.add(program.id());
        }
        return found;
    }

    /** Whether the program will be past its minimum if it stays silent for so much longer. */
    boolean mayExpireWithin(int id, long ms) {
        ProgramTable.ProgramEntry program = state.programs.live(id);
        return program == null || lease(id).ending || program.lease().mayEndAfter(lapseMs(id) + ms);
    }

    void expireEarly(int id, Runnable done) {
        ProgramTable.ProgramEntry program = Objects.requireNonNull(state.programs.live(id));
        Invariants.check(program.lease().mayEndAfter(lapseMs(id)), "no program expires within its minimum lease");
        LOG.warn(
                "Program {} ({}) has {} for {} ms, and is expired to make room",
                id,
                program.name(),
                lapse(id),
                lapseMs(id));
        lease(id).ended = done;
        end(id, 0);
    }

    /** T3: renewals do not keep a program that keeps a cycle waiting, since it stops all collection. */
    private long lapseMs(int program) {
        long overdueMs = NANOSECONDS.toMillis(overdueNs.applyAsLong(program));
        return Math.max(silenceMs(program), overdueMs > MIN_REPORT_MS ? overdueMs : 0);
    }

    private String lapse(int program) {
        return lapseMs(program) > silenceMs(program) ? "owed a report" : "been silent";
    }

    private long silenceMs(int program) {
        return NANOSECONDS.toMillis(silenceNs(program));
    }

    long silenceNs(int program) {
        // It may have left since the cycle asked for its roots.
        if (state.programs.live(program) == null) return 0;
        return silenceInTermNs(program) + silences.inheritedNs(program);
    }

    private long silenceInTermNs(int program) {
        LeaseState lease = leases.get(program);
        return clockNs.getAsLong() - (lease == null ? 0 : lease.heardAtNs);
    }

    void send(int program, Writer frame) {
        LeaseState lease = leases.get(program);
        if (lease != null && lease.link != null) lease.link.send(frame);
    }

    List<ClusterStatus.Program> list() {
        return state.programs.all().stream().map(this::describe).toList();
    }

    private ClusterStatus.Program describe(ProgramTable.ProgramEntry program) {
        LeaseState lease = lease(program.id());
        return new ClusterStatus.Program(
                program.id(),
                program.name(),
                program.lease().minMs(),
                program.lease().maxMs(),
                silenceMs(program.id()),
                lease.handles,
                Math.max(0, grownBytes - lease.grownBytesThen),
                program.newestProtocol());
    }
}
