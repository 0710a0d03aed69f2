package io.driftwood.backup;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * What a backup consists of. It does not have the cluster's secret.
 *
 * @param cluster the name
 * @param shards one for each open shard of the map, in order
 */
public record Manifest(String cluster, ClusterMap map, List<ShardFile> shards) {
    /** A shard's checkpoint, as its chunks, each after its length. The checksum is the CRC-32C of all that. */
    public record ShardFile(int shard, long bytes, int checksum) {
        void write(Writer out) {
            out.u16(shard).i64(bytes).i32(checksum);
        }

        static ShardFile read(Reader in) {
            return new ShardFile(in.u16(), in.i64(), in.i32());
        }
    }

    public long bytes() {
        return shards.stream().mapToLong(ShardFile::bytes).sum();
    }

    public void write(Writer out) {
        map.write(out.string(cluster));
        out.list(shards, ShardFile::write);
    }

    public static Manifest read(Reader in) {
        return new Manifest(in.string(), ClusterMap.read(in), in.list(ShardFile::read));
    }
}
