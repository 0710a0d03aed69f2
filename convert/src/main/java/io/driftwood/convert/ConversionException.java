package io.driftwood.convert;

/** Says why the data can't be converted as it stands, in words for an operator. */
public final class ConversionException extends IllegalArgumentException {
    ConversionException(String why) {
        super(why);
    }
}
