package io.driftwood.admin;

import io.driftwood.wire.views.ViewServerStatus;
import java.time.Instant;

/** A view server's status, for people. */
public final class ViewsText {
    private ViewsText() {}

    public static String of(ViewServerStatus status) {
        var text = new StringBuilder(Units.count(status.views().size(), "view") + ", in " + Units.bytes(status.bytes())
                + " of " + Units.bytes(status.diskLimitBytes()) + "."
                + (status.isTaking() ? " Another is being taken.\n" : "\n"));
        Table table = new Table("view", "age", "size", "readers", "lasts");
        for (ViewServerStatus.Listed view : status.views())
            table.row(
                    Instant.ofEpochMilli(view.instantMs()),
                    Units.time(Math.max(0, status.nowMs() - view.instantMs())),
                    Units.bytes(view.bytes()),
                    view.readers(),
                    view.isKept() ? "until dropped" : "for a time");
        if (!status.views().isEmpty()) text.append(table);
        if (!status.trouble().isEmpty())
            text.append("The latest view could not be taken: ")
                    .append(Table.printable(status.trouble()))
                    .append(".\n");
        return text.toString();
    }
}
