/**
 * Java records as heap objects. Start at {@link io.driftwood.client.typed.Schema}.
 *
 * <p>A record's components are the object's fields, and reading the object gives a record: a copy as of one instant.
 * Reflection is used once, when a type is declared, to build the method handles that copy to and from the heap's bytes.
 */
package io.driftwood.client.typed;
