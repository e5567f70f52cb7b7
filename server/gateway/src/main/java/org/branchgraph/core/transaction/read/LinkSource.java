package org.branchgraph.core.transaction.read;

import java.util.List;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.transaction.Transaction;

/** Where one traversal gets its links from. */
public interface LinkSource {
  /** Chooses a traversal's source. */
  interface Factory {
    LinkSource open(Transaction transaction, Traverse query, Progress progress);
  }

  /** How far the traversal has come, for a source that reads ahead of it. */
  interface Progress {
    boolean hasReached(String id);

    /** In which it would now read the entity's links. */
    Span spanOf(String id);

    /** How many more ids it may reach. */
    long idsLeft();

    /** Of the entities whose links are being read. The starts have 0. */
    long depth();

    /** How many levels after this one may have their links read. */
    long levelsLeft();
  }

  /** Reads each span as it is asked for. */
  static LinkSource of(Transaction transaction) {
    return (ids, spans, limit) -> transaction.read(spans, limit, false);
  }

  /**
   * As {@link Transaction#read}. Unless the query asks for the links themselves, only their types
   * and ends need be right, and one record may stand for several parallel links.
   *
   * @param ids the entities of the spans if those start with their first links, and otherwise none
   */
  List<Page> read(List<String> ids, List<Span> spans, int limit);

  default void close() {}
}
