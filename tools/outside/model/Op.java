import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** One call, written once for the cluster and once for the model. The two answers must print alike. */
@NullMarked
record Op(String name, Half<OnHeap> onHeap, Half<PlainBoard> onModel) {
    interface Half<T> {
        @Nullable
        Object answer(T side);
    }

    /** One that has no answer. */
    static Op act(String name, Consumer<OnHeap> onHeap, Consumer<PlainBoard> onModel) {
        return new Op(name, silent(onHeap), silent(onModel));
    }

    private static <T> Half<T> silent(Consumer<T> action) {
        return side -> {
            action.accept(side);
            return "";
        };
    }
}
