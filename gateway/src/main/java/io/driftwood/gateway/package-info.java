/**
 * The Java client as a child process, which speaks JSON-RPC 2.0 on its standard input and output. gateway/README.md lists the calls.
 *
 * <ol>
 *   <li>It is one ordinary program. The collector knows only of its scopes, and the caller has only numbers for what is in those.
 *   <li>No number is given twice, so one that is stale names nothing, and never another object.
 *   <li>Each transaction runs in the real {@code transact}, whose body waits while the caller's does its work: see {@link
 *       io.driftwood.gateway.RelayedTransaction}.
 *   <li>The end of the input closes the client.
 * </ol>
 */
package io.driftwood.gateway;
