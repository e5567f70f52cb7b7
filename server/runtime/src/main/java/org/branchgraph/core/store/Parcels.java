package org.branchgraph.core.store;

import java.io.IOException;
import java.util.List;

/**
 * The way into a store for sorted rows in bulk. A <em>parcel</em> is a named set of the store's own
 * files, which no read sees until the store adopts them all at once. Each byte is written once, and
 * passes through neither a log nor the write buffer.
 *
 * <p>A parcel outlasts restarts, and its name stays known after its adoption, until it is
 * discarded. Only the repair of a damaged store forgets it. All calls are slow, except {@link
 * #names} and discarding what is not there. Calls for one name must come one at a time.
 */
public interface Parcels {
  /** Those of a store that never {@linkplain Store#usesPacks uses packs}. */
  Parcels NONE =
      new Parcels() {
        @Override
        public Writer create(String name) throws IOException {
          throw new IOException("this store takes no parcels");
        }

        @Override
        public boolean adopt(String name, Batch batch) {
          return false;
        }

        @Override
        public void discard(String name) {}

        @Override
        public List<String> names() {
          return List.of();
        }
      };

  /** Its {@link IOException}s, as of a full disk, leave the store as it was. */
  interface Writer extends AutoCloseable {
    /**
     * Adds a record, or a content as {@link Cursor#packedValue} gives it. The keys of each of these
     * two columns must ascend.
     */
    void add(Column column, byte[] key, byte[] value) throws IOException;

    /** Makes the parcel durable, and all earlier writes to the store. */
    void finish() throws IOException;

    /** Deletes the files unless it has finished. */
    @Override
    void close() throws IOException;
  }

  /** Discards any parcel of this name. The store must {@linkplain Store#usesPacks use packs}. */
  Writer create(String name) throws IOException;

  /**
   * Applies the batch and lays the parcel's rows over the result, atomically and durably, after all
   * earlier writes. Nobody may write these keys meanwhile. A second call does nothing.
   *
   * @param batch may clear ranges of any column, and change keys of {@link Column#META}
   * @return false, with nothing changed, if the parcel is not there or is damaged
   */
  boolean adopt(String name, Batch batch);

  /** Forgets the name, and deletes the files unless they are adopted. A crash may undo that. */
  void discard(String name);

  /** Of those that are finished or adopted, in order. */
  List<String> names();
}
