/** Finding a running cluster, asking it things, and putting its answers into words. */
package io.driftwood.admin;
