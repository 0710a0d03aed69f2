package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.ProgramLoop;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F7: the groups that are led in an older epoch than the program has seen. Either a forced recovery left that leader out,
 * and the true one may yet answer, or snapshots have undone the recovery. Only time can tell which.
 */
public final class OlderEpochs {
    private static final Logger LOG = LoggerFactory.getLogger(OlderEpochs.class);

    private final ProgramLoop loop;
    private final Map<Integer, Long> sinceNs = new TreeMap<>();

    OlderEpochs(ProgramLoop loop) {
        this.loop = loop;
    }

    /** Returns for how long such leaders have been the only ones of the group to answer. */
    public long heardFrom(int group) {
        Long firstNs = sinceNs.putIfAbsent(group, loop.now());
        if (firstNs != null) return loop.now() - firstNs;
        LOG.warn(
                "Group {} answers from before a forced recovery that this program has seen. If that lasts for its lease, it expires",
                group);
        return 0;
    }

    /** A leader that has all that the program saw has answered. */
    void forget(int group) {
        if (!sinceNs.isEmpty()) sinceNs.remove(group);
    }

    boolean includes(int group) {
        return sinceNs.containsKey(group);
    }
}
