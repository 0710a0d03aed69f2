/** A cluster of production nodes inside one JVM, and a JUnit extension for it. */
package io.driftwood.embedded;
