/** The programs that put load on the cluster through the public client, and write down each call. */
package io.driftwood.torture.load;
