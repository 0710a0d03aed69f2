package io.driftwood.wire;

import java.util.HexFormat;

/**
 * What an operator asks of the roots' shard, with {@link AdminCommand#ROOTS}. It goes into that shard's log as it is.
 *
 * @param target a former target of the root, for the kinds that name one
 * @param number what its kind says
 */
public record RootCommand(Kind kind, String name, long target, long number) {
    public static final RootCommand LIST = new RootCommand(Kind.LIST, "", Refs.NULL, 0);

    public enum Kind implements Coded {
        LIST(0),
        /** The number is for how many milliseconds former targets are to be kept. 0 ends the protection. */
        PROTECT(1),
        /** Issues a ticket for the former target, with that number, by which a program can put it back. */
        ISSUE_TICKET(2),
        /** Lets go of the former target, or for null of all the root's. */
        DISCARD(3),
        /** The same for those that the root had lost by that time, so that a repeat does no more. From protocol version 10. */
        DISCARD_UNTIL(4);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static RootCommand protect(String name, long keepMs) {
        return new RootCommand(Kind.PROTECT, name, Refs.NULL, keepMs);
    }

    public static RootCommand issueTicket(String name, long target, long number) {
        return new RootCommand(Kind.ISSUE_TICKET, name, target, number);
    }

    public static RootCommand discard(String name, long target) {
        return new RootCommand(Kind.DISCARD, name, target, 0);
    }

    public static RootCommand discardUntil(String name, long target, long clockMs) {
        return new RootCommand(Kind.DISCARD_UNTIL, name, target, clockMs);
    }

    /** U3: the first version of the protocol in which a log may have it. */
    public int sinceProtocol() {
        return switch (kind) {
            case LIST, PROTECT, ISSUE_TICKET, DISCARD -> VersionRange.FIRST;
            case DISCARD_UNTIL -> 10;
        };
    }

    /** As one argument of a command, since a name may have spaces. */
    public String word() {
        Writer out = new Writer();
        write(out);
        return HexFormat.of().formatHex(out.toArray());
    }

    public static RootCommand parse(String word) {
        try {
            return read(Reader.of(HexFormat.of().parseHex(word)));
        } catch (MalformedException | IllegalArgumentException e) {
            throw new IllegalArgumentException("That is no command for the roots.", e);
        }
    }

    public void write(Writer out) {
        out.code(kind).string(name).i64(target).i64(number);
    }

    public static RootCommand read(Reader in) {
        return new RootCommand(Kind.CODES.read(in), in.string(), in.i64(), in.i64());
    }
}
