package io.driftwood.wire.views;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * @param nowMs by the server's clock, as the views' instants are
 * @param views the oldest first
 * @param taken how many views it has taken since it started
 * @param failed how many it could not take
 * @param trouble why the latest could not be taken, or empty if it was
 */
public record ViewServerStatus(
        long nowMs,
        List<Listed> views,
        long diskLimitBytes,
        boolean isTaking,
        long taken,
        long failed,
        String trouble) {
    /** @param isKept whether an operator has said that it is to last until it is dropped */
    public record Listed(long instantMs, long bytes, int readers, boolean isKept) {
        private void write(Writer out) {
            out.i64(instantMs).i64(bytes).i32(readers).bool(isKept);
        }

        private static Listed read(Reader in) {
            return new Listed(in.i64(), in.i64(), in.i32(), in.bool());
        }
    }

    public long bytes() {
        return views.stream().mapToLong(Listed::bytes).sum();
    }

    public void write(Writer out) {
        out.i64(nowMs).list(views, Listed::write).i64(diskLimitBytes);
        out.bool(isTaking).i64(taken).i64(failed).string(trouble);
    }

    public static ViewServerStatus read(Reader in) {
        return new ViewServerStatus(
                in.i64(), in.list(Listed::read), in.i64(), in.bool(), in.i64(), in.i64(), in.string());
    }
}
