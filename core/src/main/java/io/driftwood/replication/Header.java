package io.driftwood.replication;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;

/** What every REPLICATION frame begins with: see {@link Signal}. */
record Header(Signal signal, Identity from, long to, long term) {
    static Header read(Reader in) {
        Header header = new Header(Signal.read(in), Identity.read(in), in.i64(), in.i64());
        if (header.term < 0 || header.count() < 0 || header.epoch() > Placement.MAX_EPOCH)
            throw new MalformedException("no such term: " + header.term);
        return header;
    }

    int epoch() {
        return Terms.epoch(term);
    }

    int count() {
        return Terms.count(term);
    }
}
