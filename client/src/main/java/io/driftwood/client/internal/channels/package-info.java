/**
 * The program's side of channels (T2). The shard's side, with the rules of a lease, is {@code ChannelQueues}.
 *
 * <ol>
 *   <li>A {@link io.driftwood.client.internal.channels.ChannelSender} keeps the program's sends to one channel in order, and
 *       the commits that send behind them.
 *   <li>A {@link io.driftwood.client.internal.channels.ChannelReceiver} leases messages for the calls that wait on one channel,
 *       and asks to be woken when there are none.
 *   <li>A leased message is still in its channel, so the program never has the only copy, and may give up a call or end at any
 *       moment. {@link io.driftwood.client.internal.channels.HeldMessages} ends each lease: by an acknowledgement once a receive
 *       has returned the message, by a commit, or by a release when nobody wants it or its scope closes.
 *   <li>A program that closes sends what it owes. Whatever that leaves undone, its fence does.
 * </ol>
 */
package io.driftwood.client.internal.channels;
