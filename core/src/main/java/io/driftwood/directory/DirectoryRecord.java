package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/** One step of the directory's log. An entry is a run of these. */
public sealed interface DirectoryRecord {
    void write(Writer out);

    /** The first map of a cluster. */
    record AdoptCluster(ClusterIdentity identity) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            identity.write(out.code(DirectoryRecordType.ADOPT_CLUSTER));
        }
    }

    /** The next version of the map. */
    record SetMap(ClusterMap map) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            map.write(out.code(DirectoryRecordType.SET_MAP));
        }
    }

    /**
     * Gives a program the next id, unless one has joined with this nonce.
     *
     * @param token tells the token that it showed from others, and nothing about it
     */
    record AddProgram(long nonce, String name, int token, int newestProtocol, LeaseRange lease)
            implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            lease.write(out.code(DirectoryRecordType.ADD_PROGRAM)
                    .i64(nonce)
                    .string(name)
                    .i32(token)
                    .u16(newestProtocol));
        }
    }

    /** T3: the lease that the program has asked for, in place of the one that it joined with. Only from protocol 12. */
    record SetLease(int program, LeaseRange lease) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            lease.write(out.code(DirectoryRecordType.SET_LEASE).i32(program));
        }
    }

    /** @param boundary the one that the program named when it closed, or 0 (Q4) */
    record ExpireProgram(int program, long boundary) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.EXPIRE_PROGRAM).i32(program).i64(boundary);
        }
    }

    /** Takes the next cycle number. */
    record BeginCycle(OutageBoundary boundary) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            boundary.write(out.code(DirectoryRecordType.BEGIN_CYCLE));
        }
    }

    /** Counts every cycle number up to this one as given out: a shard has seen it, so a lost entry gave it. */
    record SkipCycles(long cycle) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.SKIP_CYCLES).i64(cycle);
        }
    }

    /** Counts every program id up to this one as given out: another past of the directory may have given it. */
    record SkipPrograms(int program) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.SKIP_PROGRAMS).i32(program);
        }
    }

    /** @param full whether no party was absent from it */
    record CompleteCycle(long cycle, boolean full, long tookMs) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.COMPLETE_CYCLE).i64(cycle).bool(full).i64(tookMs);
        }
    }

    /** Every shard has finished the step before this one. */
    record AdvanceFounding(FoundingProgress progress) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            progress.write(out.code(DirectoryRecordType.ADVANCE_FOUNDING));
        }
    }

    /** All the programs that are silent, in place of those that were. From version 10 of the protocol on. */
    record SetSilences(long term, List<ProgramSilence> silences) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.SET_SILENCES).i64(term).list(silences, ProgramSilence::write);
        }
    }

    /** Q6: the programs whose reports the latest cycle still lacks. From version 10 of the protocol on. */
    record AwaitReports(int[] programs) implements DirectoryRecord {
        @Override
        public void write(Writer out) {
            out.code(DirectoryRecordType.AWAIT_REPORTS).ints(programs);
        }
    }

    record ProgramSilence(int program, long forNs) {
        public void write(Writer out) {
            out.i32(program).i64(forNs);
        }

        public static ProgramSilence read(Reader in) {
            return new ProgramSilence(in.i32(), in.i64());
        }
    }

    static DirectoryRecord read(Reader in) {
        return switch (DirectoryRecordType.read(in)) {
            case ADOPT_CLUSTER -> new AdoptCluster(ClusterIdentity.read(in));
            case SET_MAP -> new SetMap(ClusterMap.read(in));
            case ADD_PROGRAM -> new AddProgram(in.i64(), in.string(), in.i32(), in.u16(), LeaseRange.read(in));
            case SET_LEASE -> new SetLease(in.i32(), LeaseRange.read(in));
            case EXPIRE_PROGRAM -> new ExpireProgram(in.i32(), in.i64());
            case BEGIN_CYCLE -> new BeginCycle(OutageBoundary.read(in));
            case ADVANCE_FOUNDING -> new AdvanceFounding(FoundingProgress.read(in));
            case SET_SILENCES -> new SetSilences(in.i64(), in.list(ProgramSilence::read));
            case AWAIT_REPORTS -> new AwaitReports(in.ints());
            case SKIP_CYCLES -> new SkipCycles(in.i64());
            case SKIP_PROGRAMS -> new SkipPrograms(in.i32());
            case COMPLETE_CYCLE -> new CompleteCycle(in.i64(), in.bool(), in.i64());
        };
    }
}
