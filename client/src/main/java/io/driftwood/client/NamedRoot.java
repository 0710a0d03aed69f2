package io.driftwood.client;

/**
 * A name, and the object that it pointed to when a data structure was opened by it. Removing or replacing the root deletes the
 * structure, but a program's handles keep that alive, so its calls have to ask. See {@link Scope#writeUnder}.
 *
 * @param id the object's {@link Ref#id}
 */
public record NamedRoot(String name, long id) {}
