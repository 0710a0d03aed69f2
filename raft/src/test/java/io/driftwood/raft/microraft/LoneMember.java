package io.driftwood.raft.microraft;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.EntryTag;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.AppendMessage;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RaftMessageBody;
import io.driftwood.raft.message.RaftMessageType;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.Packed;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/** One {@link Consensus} and its log, spoken to by hand. All that it says is kept. */
final class LoneMember implements Consensus.Output {
    static final Identity SELF = new Identity(1, 11);
    static final Identity B = new Identity(2, 22);
    static final Identity C = new Identity(3, 33);
    static final Identity D = new Identity(4, 44);

    record Accepted(Identity leader, long term, long matchIndex) {}

    record Rejected(Identity leader, long previousIndex) {}

    /** @param storedTerm the log's term at the moment that this was said */
    record Ballot(Identity to, long term, RaftMessageBody body, long storedTerm) {}

    record Entry(int term, int tag, Reader content) {
        static Entry command(int term) {
            return new Entry(term, EntryTag.of(EntryTag.COMMAND, 1), Reader.of(new byte[] {(byte) term}));
        }

        static Entry configuration(int term, List<Identity> voters, List<Identity> learners) {
            Writer out = new Writer();
            new Configuration(0, voters, learners, Lineage.NONE).write(out);
            return new Entry(term, EntryTag.of(EntryTag.CONFIGURATION, 1), Reader.of(out.toArray()));
        }

        Packed packed() {
            return new Packed().plain(bytes(), 0, bytes().length);
        }

        byte[] bytes() {
            return content.array();
        }
    }

    record Append(
            Identity from, int term, long previousIndex, int previousTerm, long commitIndex, List<Entry> entries) {
        RaftHeader header() {
            return new RaftHeader(RaftMessageType.APPEND, from, SELF.incarnation(), term);
        }

        AppendMessage message() {
            return new AppendMessage().set(previousIndex, previousTerm, commitIndex, 0, true);
        }

        Reader bytes() {
            Writer out = new Writer();
            for (Entry entry : entries) AppendMessage.writeEntry(out, entry.term, entry.tag, entry.packed());
            return Reader.of(out.toArray());
        }
    }

    final RaftLog log;
    final Consensus consensus;
    boolean failsToSpeak;
    private final List<Object> said = new ArrayList<>();

    /** With no voters its log is empty. Otherwise entry 1, of term 1, is that configuration, and is committed. */
    LoneMember(List<Identity> voters, List<Identity> learners) {
        var loop = new SteppedLoop(0);
        log = new RaftLog(1, Storage.open(new MemoryDisk(loop), loop, StorageSettings.DEFAULT), new EntryCache(1024));
        if (!voters.isEmpty()) {
            Entry first = Entry.configuration(1, voters, learners);
            log.raiseTerm(1);
            log.append(1, 1, first.tag, first.bytes(), 0, first.bytes().length);
            log.commit(1);
        }
        consensus = new Consensus(1, SELF, log, this);
    }

    static LoneMember of(Identity... voters) {
        return new LoneMember(List.of(voters), List.of());
    }

    /** What it has said since this was last called. */
    List<Object> said() {
        List<Object> all = List.copyOf(said);
        said.clear();
        return all;
    }

    void append(Append append) {
        consensus.append(append.header(), append.message(), append.bytes());
    }

    void appendThroughHandler(Append append) {
        consensus.readEntries(append.header(), append.message(), append.bytes());
        consensus.handleAppend(append.header(), append.message());
    }

    /** Says whether the short cut took it. If not, nothing has happened. */
    boolean extend(Append append) {
        consensus.readEntries(append.header(), append.message(), append.bytes());
        return consensus.extend(append.header(), append.message());
    }

    void receive(Identity from, long term, RaftMessageBody ballot) {
        consensus.handleBallot(new RaftHeader(ballot.type(), from, SELF.incarnation(), term), ballot);
    }

    void acknowledge(Identity from, long index) {
        consensus.accepted(new RaftHeader(RaftMessageType.APPEND_OK, from, SELF.incarnation(), log.term()), index);
    }

    LoneMember leadNextTerm() {
        consensus.follow(Terms.raftTerm(log.term()) + 1);
        consensus.lead();
        return this;
    }

    void propose(Entry entry) {
        consensus.propose(entry.tag, entry.packed());
    }

    private void say(Object what) {
        if (failsToSpeak) throw new IllegalStateException("a planted failure");
        said.add(what);
    }

    @Override
    public void appendAccepted(Identity leader, long term, long matchIndex) {
        say(new Accepted(leader, term, matchIndex));
    }

    @Override
    public void appendRejected(Identity leader, long previousIndex) {
        say(new Rejected(leader, previousIndex));
    }

    @Override
    public void appendContradicts(Identity leader) {
        throw new AssertionError("an append contradicts what is committed");
    }

    @Override
    public void ballot(Identity to, long term, RaftMessageBody body) {
        say(new Ballot(to, term, body, log.term()));
    }
}
