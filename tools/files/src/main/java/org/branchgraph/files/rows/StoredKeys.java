package org.branchgraph.files.rows;

import java.util.List;
import org.branchgraph.files.Graph;
import org.branchgraph.files.scratch.Fingerprints;
import org.branchgraph.files.scratch.Scratch;

/**
 * The keys that some sources' links have on the branch, which decide whether the cell 17.0 means
 * the key 17. A hub's links are read once, however many rows ask about them, and are remembered as
 * hashes in a temporary file. Any thread may call it.
 */
public final class StoredKeys {
  private final Graph graph;

  /** It also holds the sources read. */
  private final Fingerprints keys;

  public StoredKeys(Graph graph, Scratch scratch) {
    this.graph = graph;
    this.keys = new Fingerprints(scratch);
  }

  synchronized void read(List<String> sources) {
    graph.linksFrom(
        sources.stream().filter(keys::add).toList(),
        link -> keys.add(link.source(), link.type(), link.key()));
  }

  /** The source must have been {@linkplain #read read}. */
  synchronized boolean contains(String source, String type, String key) {
    return keys.contains(source, type, key);
  }
}
