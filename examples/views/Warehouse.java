import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.RefusedException;
import io.driftwood.client.ViewEndedException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.MapChange;
import io.driftwood.client.collections.Slice;
import io.driftwood.client.typed.Schema;
import io.driftwood.freight.service.CustomerOrder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the SQL table {@code orders} equal to a map, as of the latest view. Arguments: the view server, the map's name, and a JDBC URL.
 *
 * <p>One SQL transaction changes a slice's rows, and notes which view they are now of. So it can be killed at any moment, and goes on
 * from there. It never connects to the cluster, so it can't hold that up.
 */
public class Warehouse {
    static final int SLICES = 64;

    /** @param asOf null until the slice has been loaded */
    record Progress(int number, Slice slice, Instant asOf) {}

    final HeapViews views;
    final String name;
    final Connection db;

    Warehouse(HeapViews views, String name, Connection db) {
        this.views = views;
        this.name = name;
        this.db = db;
    }

    public static void main(String[] arguments) throws Exception {
        try (Connection db = DriverManager.getConnection(arguments[2])) {
            db.setAutoCommit(false);
            new Warehouse(HeapViews.at(arguments[0]), arguments[1], db).follow();
        }
    }

    void follow() throws SQLException, InterruptedException {
        try (Statement sql = db.createStatement()) {
            sql.execute("CREATE TABLE IF NOT EXISTS orders (id TEXT PRIMARY KEY, slice INTEGER NOT NULL,"
                    + " customer TEXT, port TEXT, slots INTEGER, version BIGINT, voyages TEXT)");
            sql.execute("CREATE TABLE IF NOT EXISTS progress (slice INTEGER PRIMARY KEY, bounds TEXT NOT NULL, as_of TEXT)");
            db.commit();
        }
        for (Instant reached = null; ; Thread.sleep(1000)) {
            try (HeapView now = views.latest()) {
                if (now.instant().equals(reached)) continue;
                catchUp(now);
                reached = now.instant();
                System.out.println("as of " + reached);
            } catch (RefusedException | ViewEndedException notNow) {
                db.rollback();
                System.err.println("waiting: " + notNow.getMessage());
            }
        }
    }

    void catchUp(HeapView now) throws SQLException {
        Schema schema = Schema.declare(now.heap(), CustomerOrder.class);
        HeapMap<String, CustomerOrder> orders = HeapMap.open(schema, name, String.class, CustomerOrder.class);
        Map<Instant, HeapView> earlier = new HashMap<>();
        try {
            for (Progress each : progress(orders)) {
                if (each.asOf != null && !each.asOf.isBefore(now.instant())) continue;
                HeapView then = each.asOf == null ? null : earlier.computeIfAbsent(each.asOf, this::openOrNull);
                // It has been away for so long that the view has ended, so the slice is loaded afresh.
                if (then == null) update("DELETE FROM orders WHERE slice = ?", each.number);
                apply(each.number, orders, then, now, each.slice);
                update("UPDATE progress SET as_of = ? WHERE slice = ?", now.instant().toString(), each.number);
                db.commit();
            }
        } finally {
            earlier.values().forEach(HeapView::close);
        }
    }

    HeapView openOrNull(Instant instant) {
        try {
            return views.open(instant);
        } catch (ViewEndedException ended) {
            return null;
        }
    }

    /** The map is cut once, and the slices are kept. */
    List<Progress> progress(HeapMap<String, CustomerOrder> orders) throws SQLException {
        List<Progress> all = new ArrayList<>();
        try (Statement sql = db.createStatement();
                ResultSet rows = sql.executeQuery("SELECT slice, bounds, as_of FROM progress ORDER BY slice")) {
            while (rows.next()) {
                String asOf = rows.getString(3);
                all.add(new Progress(rows.getInt(1), Slice.parse(rows.getString(2)), asOf == null ? null : Instant.parse(asOf)));
            }
        }
        if (all.isEmpty()) {
            for (Slice slice : orders.slices(SLICES)) {
                update("INSERT INTO progress (slice, bounds) VALUES (?, ?)", all.size(), slice.toString());
                all.add(new Progress(all.size(), slice, null));
            }
        }
        db.commit();
        return all;
    }

    void apply(int number, HeapMap<String, CustomerOrder> orders, HeapView then, HeapView now, Slice slice)
            throws SQLException {
        List<MapChange<String, CustomerOrder>> changes = new ArrayList<>();
        orders.changes(then, now, slice, changes::add);
        try (PreparedStatement delete = db.prepareStatement("DELETE FROM orders WHERE id = ?");
                PreparedStatement insert = db.prepareStatement("INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?, ?)")) {
            for (MapChange<String, CustomerOrder> change : changes) {
                CustomerOrder order = change.after();
                if (change.before() != null) set(delete, change.key()).addBatch();
                if (order != null)
                    set(insert, change.key(), number, order.customer(), order.port(), order.slots(), order.version(), order.voyages().toString())
                            .addBatch();
            }
            delete.executeBatch();
            insert.executeBatch();
        }
    }

    void update(String text, Object... values) throws SQLException {
        try (PreparedStatement statement = db.prepareStatement(text)) {
            set(statement, values).executeUpdate();
        }
    }

    static PreparedStatement set(PreparedStatement statement, Object... values) throws SQLException {
        for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
        return statement;
    }
}
