package org.branchgraph.pump;

/**
 * How much has travelled. The bytes are those of the compressed chunks.
 *
 * @param bytesLeft an estimate, for the runs that have begun
 */
public record Moved(long records, long chunks, long bytes, long bytesLeft, NodeCalls calls) {
  public static final Moved NOTHING = new Moved(0, 0, 0, 0);

  public Moved(long records, long chunks, long bytes, long bytesLeft) {
    this(records, chunks, bytes, bytesLeft, NodeCalls.NONE);
  }

  public Moved plus(Moved more) {
    return new Moved(
        records + more.records,
        chunks + more.chunks,
        bytes + more.bytes,
        bytesLeft + more.bytesLeft,
        calls.plus(more.calls));
  }
}
