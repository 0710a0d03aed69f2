import org.jspecify.annotations.NullMarked;

/** The calls on one part of a board. An instance draws its arguments as it is made, and gives one call. */
@NullMarked
interface Ops {
    /** One that is atomic with no transaction. */
    Op plainRead();

    Op read();

    Op write();
}
