package io.driftwood.gc.coordinator;

import io.driftwood.gc.GcCommand;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import java.util.List;

/** The coordinator's commands on their way down the tree, and the shards' answers on their way up (G5). */
sealed interface CycleMessage extends MessageBody {
    /** @param id comes back with the replies */
    record Down(long id, GcCommand command, List<Target> targets) implements CycleMessage {
        @Override
        public void write(Writer out) {
            command.write(out.bool(false).i64(id));
            out.list(targets, Target::write);
        }
    }

    record Up(long id, List<Reply> replies) implements CycleMessage {
        @Override
        public void write(Writer out) {
            out.bool(true).i64(id).list(replies, Reply::write);
        }
    }

    /** @param node the one thought to lead the shard */
    record Target(int shard, int node) {
        void write(Writer out) {
            out.u16(shard).i32(node);
        }

        static Target read(Reader in) {
            return new Target(in.u16(), in.i32());
        }
    }

    /** @param node the one that leads the shard */
    record Reply(int node, ShardGcStatus answer) {
        void write(Writer out) {
            answer.write(out.i32(node));
        }

        static Reply read(Reader in) {
            return new Reply(in.i32(), ShardGcStatus.read(in));
        }
    }

    static CycleMessage read(Reader in) {
        boolean isUp = in.bool();
        return isUp
                ? new Up(in.i64(), in.list(Reply::read))
                : new Down(in.i64(), GcCommand.read(in), in.list(Target::read));
    }

    @Override
    default MessageType type() {
        return MessageType.CYCLE;
    }
}
