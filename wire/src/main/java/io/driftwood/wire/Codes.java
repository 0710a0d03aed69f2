package io.driftwood.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The constants of a {@link Coded} enum, by their codes. */
public final class Codes<E extends Enum<E> & Coded> {
    private final String name;
    private final @Nullable E[] byCode;

    private Codes(Class<E> type) {
        E[] constants = type.getEnumConstants();
        name = type.getSimpleName();
        byCode = Arrays.copyOf(constants, 256);
        Arrays.fill(byCode, null);
        for (E constant : constants) {
            if (byCode[constant.code()] != null)
                throw new IllegalStateException(constant + " has the code of " + byCode[constant.code()]);
            byCode[constant.code()] = constant;
        }
    }

    public static <E extends Enum<E> & Coded> Codes<E> of(Class<E> type) {
        return new Codes<>(type);
    }

    public E read(Reader in) {
        return get(in.u8());
    }

    /** @param code from 0 to 255 */
    public E get(int code) {
        E constant = byCode[code];
        if (constant == null) throw new MalformedException("unknown code " + code + " for " + name);
        return constant;
    }
}
