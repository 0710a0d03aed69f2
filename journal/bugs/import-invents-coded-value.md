# import-invents-coded-value: an export that was imported unchanged could not be read

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent review, which read Java's way of storing a value beside the classless one.

**How it showed.** A nested record had gained a component with a `Codec`. Java read it as null in older values, but `export` printed `""`. An import stored
that, and Java's codec then threw on every read. A line that changed only a neighbouring component did the same.

**Cause.** `HeapType.parse` took a coded type for `byte[]`, and an older value's `byte[]` is empty.

**Fix.** A `HeapType` knows that it is coded, and is then null in an older value. It is still bytes in JSON and in the gateway's protocol. A partial write also no longer
fills in the components at a record's end that it leaves out. A value that 0.2.0 has spoilt is mended by importing `null` for the component. So is `""` in an
export that 0.2.0 made: it can't be told from a codec's own empty bytes.

**Test.** `ValueRulesTest`.

**Cost.** None.
