/** What is done to the cluster, to whom, and when. */
package io.driftwood.torture.fault;
