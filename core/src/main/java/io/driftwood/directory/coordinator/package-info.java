/**
 * What the directory's leader, the coordinator, does apart from running cycles. {@link
 * io.driftwood.directory.coordinator.DirectoryMember} is the state machine, and has a {@link
 * io.driftwood.directory.coordinator.Coordinator} for each term in which it leads. That edits the map ({@code MapEditor}),
 * keeps leases ({@code LeaseManager}, {@code EarlyExpiry}) and carries out operators' commands.
 */
package io.driftwood.directory.coordinator;
