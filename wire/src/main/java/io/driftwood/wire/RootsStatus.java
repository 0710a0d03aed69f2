package io.driftwood.wire;

import java.util.List;

/**
 * The answer to {@link AdminCommand#ROOTS}. Its times are by the shard's clock, which stands still while the shard has no leader.
 *
 * @param changes the latest of each root that has lately lost a target, protected or not, oldest first
 */
public record RootsStatus(long clockMs, List<Protection> protections, List<Kept> kept, List<Change> changes) {
    /** @param target the root's present one, or null */
    public record Protection(String name, long keepMs, long target) {
        public void write(Writer out) {
            out.string(name).i64(keepMs).i64(target);
        }

        public static Protection read(Reader in) {
            return new Protection(in.string(), in.i64(), in.i64());
        }
    }

    /** A program has replaced a root's target, or with null has removed the root. */
    public record Change(String name, long former, long next, int program, long atMs) {
        public String verb() {
            return next == Refs.NULL ? "removed" : "replaced";
        }

        public void write(Writer out) {
            out.string(name).i64(former).i64(next).i32(program).i64(atMs);
        }

        public static Change read(Reader in) {
            return new Change(in.string(), in.i64(), in.i64(), in.i32(), in.i64());
        }
    }

    /** The change's former target is pinned until then. */
    public record Kept(Change change, long endMs) {
        public void write(Writer out) {
            change.write(out);
            out.i64(endMs);
        }

        public static Kept read(Reader in) {
            return new Kept(Change.read(in), in.i64());
        }
    }

    public void write(Writer out) {
        out.i64(clockMs)
                .list(protections, Protection::write)
                .list(kept, Kept::write)
                .list(changes, Change::write);
    }

    public static RootsStatus read(Reader in) {
        return new RootsStatus(in.i64(), in.list(Protection::read), in.list(Kept::read), in.list(Change::read));
    }
}
