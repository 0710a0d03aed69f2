/**
 * What a program and a view server say to each other. A connection is for one {@link io.driftwood.wire.views.ViewQuestion}, which the
 * program repeats until the answer is final. If that has opened a view, the program then sends its usual frames, each behind {@link
 * io.driftwood.wire.views.ViewFrame#IN_VIEW}, and the replies come as from a node. So a new connection, or a server that has restarted,
 * needs to be told nothing first.
 */
package io.driftwood.wire.views;
