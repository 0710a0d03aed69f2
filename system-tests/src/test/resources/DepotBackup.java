import io.driftwood.embedded.OpenBackup;
import java.nio.file.Files;
import java.nio.file.Path;

/** {@code BACKUP FILE} reads from a backup, with no cluster, all the objects that {@link Depot} has noted in the file. */
public final class DepotBackup {
    public static void main(String[] arguments) throws Exception {
        try (OpenBackup backup = OpenBackup.open(Path.of(arguments[0]))) {
            new Depot(backup.heap()).checkObjects(Files.readAllLines(Path.of(arguments[1])));
            System.out.println("All is there.");
        }
    }
}
