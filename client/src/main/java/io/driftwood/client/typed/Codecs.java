package io.driftwood.client.typed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Each of these stores its type wherever that occurs in the record's components, in a list or a map too. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Codecs {
    Class<? extends Codec<?>>[] value();
}
