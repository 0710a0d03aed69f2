/**
 * One shard's objects, off the Java heap. It stores and frees what it is told to, and knows nothing of reachability.
 *
 * <p>A reference names a slot and a generation, and 64 slots in a row are a <em>word</em>, as in a bitmap.
 *
 * <ol>
 *   <li>To allocate is to take free slots of a word that has the wanted size class, all with one new generation. Every
 *       member must choose the same, so {@link io.driftwood.heap.SlotAllocator} looks only at what the log has done.
 *   <li>A word has a <em>run</em> of 64 cells of its class, and each cell begins with its object's generation. So one
 *       multiplication finds an object, and one look at its cell both checks the reference and reads it.
 *   <li>An object of any other size lies in {@link io.driftwood.heap.Pages}, and its cell says where. A word may also
 *       have a <em>table</em> in place of its run, whose cells have room only for that ({@link io.driftwood.heap.Cells}).
 *   <li>To free objects in a run is to clear their bits. Their cells are not touched until they are taken again.
 *   <li>When too much memory lies idle, the {@link io.driftwood.heap.Compactor} turns sparse runs into tables, and
 *       empties sparse pages. Each member does that when it likes, since an object counts for the same wherever it lies.
 *   <li>A {@link io.driftwood.heap.HeapSnapshot} copies out runs as they lie. An object that it has yet to reach is
 *       copied first if it is about to change, or if it has been freed and its cell is about to be used again.
 * </ol>
 */
package io.driftwood.heap;
