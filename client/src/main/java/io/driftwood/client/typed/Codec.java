package io.driftwood.client.typed;

/**
 * Stores a type that records cannot hold by themselves. A record names its codecs with {@link Codecs}. One instance is
 * made, by the constructor without arguments, and all threads share it. It is never given null.
 *
 * <p>The bytes stay in the heap, so every later version must be able to read them. They cannot hold handles, which the
 * collector would not see.
 */
public interface Codec<T> {
    byte[] encode(T value);

    T decode(byte[] bytes);
}
