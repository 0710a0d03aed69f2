package io.driftwood.wire;

import java.util.Locale;

/**
 * Each fixed limit that a program or an operator can run into. Errors are worded here, so that every one names its
 * limit and the value, in the words of docs/reference/limits.md. A test holds that table to this list.
 */
public enum Limit {
    OBJECT_BYTES(ObjectLayout.MAX_BYTES, "bytes in an object"),
    REF_FIELDS(ObjectLayout.MAX_REFS, "reference fields in an object"),
    LONG_FIELDS(ObjectLayout.MAX_LONGS, "long fields in an object"),
    BYTE_FIELDS(ObjectLayout.MAX_BLOBS, "byte fields in an object"),
    VALUE_DEPTH(64, "levels of records and collections inside a field"),
    TYPE_NUMBER(ObjectLayout.MAX_USER_TYPE, "for a type's number"),
    DECLARED_TYPES(4064, "declared types in a heap"),

    /** A frame's, less room for its header. */
    REQUEST_BYTES(MessageType.MAX_REQUEST_BYTES - 64, "bytes in a request"),
    RESULT_BYTES(5 << 19, "bytes in a request's results"),
    /** It bounds both the memory and the time that a request can take. */
    REWRITTEN_BYTES(4 << 20, "bytes of objects rewritten by a request"),
    TABLE_CHANGES(1 << 16, "changes of roots, tickets and claims in a batch"),
    NEW_OBJECTS(1 << 16, "objects created by a request"),
    RESERVED_OBJECTS(4096, "blanks leased by a request"),
    UNCLAIMED_REPLY_BYTES(16 << 20, "bytes of a program's unclaimed replies on a shard"),
    PATH_EDGES(1024, "edges in a path"),
    PATH_REPEATS(4096, "elements of a list, or links of a chain, followed by a path"),
    PATH_OBJECTS(1 << 16, "objects found by a path"),
    FRAME_BYTES(MessageType.MAX_REQUEST_BYTES, "bytes of requests in a frame"),
    FRAME_REQUESTS(MessageType.MAX_REQUESTS, "requests in a frame"),

    ROOT_NAME_BYTES(256, "bytes in a root's name"),
    ROOTS(1 << 14, "named roots"),
    PROTECTED_ROOTS(1024, "protected roots"),
    FORMER_TARGETS(256, "former targets kept for a root"),
    FORMER_TARGETS_OF_ALL(4096, "former targets kept for all roots"),
    KEEP_SECONDS(30 * 86_400, "seconds for which a former target is kept"),
    ROOT_CHANGES(1024, "roots whose latest change is remembered"),
    LISTED_ROOTS(1024, "roots listed by a call"),
    /** For each token. */
    TICKETS(1 << 14, "unredeemed tickets on a shard"),
    TICKETS_OF_ALL(1 << 16, "unredeemed tickets of all tokens on a shard"),
    TICKET_LIFE_MS(86_400_000, "milliseconds in a ticket's life"),
    LEASED_MESSAGES(1 << 14, "messages leased to a program on a shard"),
    LEASED_MESSAGES_OF_ALL(1 << 16, "messages leased to all programs on a shard"),
    LEASE_BATCH(4096, "messages leased by a call"),
    MESSAGE_LEASE_MS(86_400_000, "milliseconds in the lease of a message"),
    MIGRATIONS(1024, "migrations under way from a shard"),
    MIGRATIONS_TO_ONE_SHARD(128, "migrations under way from one shard to another"),
    MIGRATIONS_PAST_OLDEST(1 << 12, "migrations begun since the oldest unfinished one to a shard"),
    FAILED_MIGRATIONS(1 << 12, "failed migrations that a shard remembers"),

    TRANSACTION_LOCKS(4096, "objects of a transaction on a shard other than its home"),
    LOCKS(1 << 14, "locks on a shard"),
    /** It bounds the time that one frame of decisions can take. */
    LOCKED_BYTES(8 << 20, "bytes of large objects locked for writing on a shard"),
    PATIENCE_MS(8000, "milliseconds before a shard asks for a prepared transaction's decision"),
    PREPARED_TRANSACTIONS(4096, "prepared transactions on a shard"),
    CLAIMED_OBJECTS(1024, "objects in a transaction's claim"),
    CLAIMS(1 << 14, "claims on a shard's objects"),
    CLAIM_MS(500, "milliseconds for which a claim lasts"),
    UNDELIVERED_DECISIONS(1 << 14, "undelivered decisions of a shard"),
    OUTBOX_BYTES(1 << 20, "undelivered bytes of a shard"),
    OUTBOX_BYTES_FOR_ONE_SHARD(256 << 10, "undelivered bytes from one shard to another"),
    MAP_KEY_BYTES(1024, "bytes in a map's key"),
    MAP_INDEXES(64, "indexes in a map's life"),
    /** These two leave room for the transaction that removes the value. */
    INDEX_KEYS(2048, "index keys of a value"),
    INDEX_KEY_BYTES(512 << 10, "bytes in the index keys of a value"),
    LIST_PAGE_ELEMENTS(1 << 14, "elements in a page of a list"),
    LIST_PAGES(1 << 20, "pages in a list"),

    WAITING_CALLS(1 << 18, "calls waiting for the client's loop"),
    QUEUED_REQUESTS(1 << 18, "requests of a program waiting for a shard"),
    QUEUED_REQUEST_BYTES(256 << 20, "bytes of a program's requests waiting for a shard"),
    WAITING_SENDS(1 << 16, "sends of a program waiting for a channel"),
    WAITING_RECEIVES(1 << 16, "receives of a program waiting on a channel"),
    WATCHES(1 << 16, "watches of a program"),
    WATCH_BYTES(64 << 10, "bytes in the conditions of a watch"),
    OPEN_COMMANDS(1024, "commands of an operator waiting for an answer"),
    COMMAND_CHARS(256, "characters in a command's arguments"),
    SEARCH_CHARS(32 << 10, "characters in a search for referrers"),

    PROGRAMS(10_000, "programs in a cluster"),
    JOIN_RATE(100, "new programs a second with one token"),
    PROGRAM_IDS(Integer.MAX_VALUE, "programs in a cluster's life"),
    SHARD_NUMBER(Refs.MAX_SHARD, "for a shard's number");

    private final int max;
    private final String unit;

    Limit(int max, String unit) {
        this.max = max;
        this.unit = unit;
    }

    /** The most that is allowed. */
    public int max() {
        return max;
    }

    /** An error's text, for when there is no room for one more. */
    public String reached() {
        return "the limit of " + this + " has been reached";
    }

    /** An error's text, for an amount that is too large. */
    public String exceededBy(long amount) {
        return grouped(amount) + " is over the limit of " + this;
    }

    /** Such as "16,384 named roots". */
    @Override
    public String toString() {
        return grouped(max) + " " + unit;
    }

    private static String grouped(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }
}
