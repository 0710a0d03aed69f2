package io.driftwood.shard;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/**
 * What a shard's log entries are made of. An entry is {@code era:u8 clockMs:i64 limitBytes:i64} and then records,
 * each {@code kind:u8 length:i32 body}. The header brings in all that members could not otherwise agree on.
 */
enum RecordKind implements Coded {
    /** {@code session:i64} and the body of a WRITE frame. */
    WRITE(0),
    /** The body of a MOVE frame, at the shard that it was sent to. */
    MOVE(1),
    /** The body of a MOVE_ACK frame, at the source. */
    MOVE_ACK(2),
    COLLECTOR(3),
    /** {@code rootShard:u16 shard:u16[]}: what the leader's map says of open shards, and the log has not yet. */
    PEERS(4),
    /** {@code session:i64 resolved:i64}: it has the replies up to that one, and has no WRITE on which to say so. */
    RESOLVED(5),
    /** The body of a DELIVER frame, at the shard that it was sent to. */
    DELIVER(6),
    /** {@code destination:u16 position:i64}: it has acknowledged the outbox up to there. */
    DELIVERED(7),
    /** The body of an INQUIRE frame, at the transactions' home. */
    INQUIRE(8),
    /** {@code move:i64}: its destination has not saved a copy in time, and the object stays here. */
    CALL_OFF(12),

    /** {@code session:i64 token:i32} and the body of a WRITE frame, whose sender showed a token. */
    WRITE_WITH_TOKEN(14),
    /** {@code cluster:i64}, the body of a STEP frame, and a bitmap of that cluster's shards. */
    ENTER_STEP(20),
    /** A list of the blanks and forwarders that a founding frees. */
    PRUNE(21),
    /** {@code hasLost:bool isEmptied:bool}, which say what this shard has lost, and the body of a RELINK frame. */
    RELINK(40),
    /** A list of the copies to which a founding has not relinked their ids. */
    DISOWN(41),
    /** A list of the copies whose moves a founding has proved, by finding a forwarder to each. */
    FORWARDED(42),
    /** {@code era:u8 isOn:bool}: the hold of that era's salvage begins or ends (H10). This and the next two are from version 11. */
    HOLD(43),
    /** A list of the copies that are about to be disowned, and whose birthplaces may have lost writes. */
    STRAND(44),
    /** {@code ref:i64 number:i64}: an operator's ticket for a held object. */
    HELD_TICKET(45),
    /** The body of a CENSUS frame, at the shard that it was sent to. */
    CENSUS(50),
    /** Every copy that this shard's forwarders lead to has its id. */
    CENSUS_ENDED(51),
    /** {@code cluster:i64}: a founded cluster has added this shard, and the former one may have had one of its number (H9). */
    ADDED(52),
    /** {@code version:u16}: that version of the protocol is in force for the records that follow (U3). */
    PROTOCOL(30),
    /** The {@link ShardSettings} for the records that follow. */
    SETTINGS(31),
    /** An operator's {@link io.driftwood.wire.RootCommand}. */
    ROOT_COMMAND(22);

    private static final Codes<RecordKind> CODES = Codes.of(RecordKind.class);

    private final int code;

    RecordKind(int code) {
        this.code = code;
    }

    static RecordKind read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
