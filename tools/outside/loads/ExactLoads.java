import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** The loads that know the one right answer to each call, and that --loads chooses. */
@NullMarked
final class ExactLoads {
    private ExactLoads() {}

    /** Does their part of a program's work. {@link Program} calls it by name, since an earlier release's client can't compile them. */
    static void join(List<String> loads, String mode, Path home, int life, int number) throws IOException {
        boolean hasModel = loads.contains("model");
        boolean hasOwners = loads.contains("owners");
        switch (mode) {
            case "setup" -> {
                if (hasModel) ModelLoad.create();
                if (hasOwners) OwnedMaps.create();
            }
            case "load" -> {
                if (hasModel) new ModelLoad(home, life).start();
                if (hasOwners) new OwnedMaps().start(life, number == 0, false);
            }
            case "forgetful" -> new OwnedMaps().start(life, false, true);
            case "audit" -> {
                if (hasModel) new ModelLoad(home, life).audit();
                if (hasOwners) OwnedMaps.remove();
            }
            default -> {}
        }
    }
}
