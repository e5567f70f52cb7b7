package org.branchgraph.pump;

/** How much has travelled. The bytes are those of the compressed chunks. */
public record Moved(long records, long chunks, long bytes) {
  public Moved plus(Moved more) {
    return new Moved(records + more.records, chunks + more.chunks, bytes + more.bytes);
  }
}
