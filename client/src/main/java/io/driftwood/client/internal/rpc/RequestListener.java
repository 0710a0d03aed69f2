package io.driftwood.client.internal.rpc;

/**
 * What the layer of roots must be told of requests.
 */
public interface RequestListener {
    /** T1: the request holds its references from now until the result is released. */
    Request.Hold submitted(Request request);

    /**
     * L2: the reference is about to be sent to another shard than its own, which may store it.
     *
     * @param isNew whether it is a blank that the request fills
     */
    void exporting(long ref, boolean isNew);
}
