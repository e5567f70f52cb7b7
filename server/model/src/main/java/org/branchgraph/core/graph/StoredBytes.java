package org.branchgraph.core.graph;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Value;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * What an entity's body says of the bytes that it holds, as a file, a store or a chunk.
 *
 * @param hidden its props that are {@linkplain Chunks#isHidden hidden}
 */
public record StoredBytes(Map<String, Value> hidden, ContentRef content) {
  public static Span span(String id) {
    return Spans.entity(id, Part.HEADER, Part.CONTENT);
  }

  /** Takes the live records in its {@link #span}. Null if there is no such entity. */
  public static @Nullable StoredBytes of(Page body) {
    if (!Messages.exists(body)) {
      return null;
    }
    ContentRef content = ContentRef.getDefaultInstance();
    for (PageCursor record = PageCursor.of(body); record.valid(); record.next()) {
      if (record.part() == Part.CONTENT) {
        content = Protos.parse(ContentRef.parser(), record.value());
      }
    }
    return new StoredBytes(
        Map.copyOf(Maps.filterKeys(Records.byName(Records.props(body)), Chunks::isHidden)),
        content);
  }

  public boolean hasStandIn() {
    return content.equals(Slots.STAND_IN);
  }

  /** Of its bytes, wherever they lie. */
  public long size() {
    return isInChunks() ? number(Chunks.SIZE) : content.getSize();
  }

  public boolean isInChunks() {
    return hasStandIn() && number(Chunks.SIZE) >= 0;
  }

  /** Negative if it has no such integer. */
  public long number(String prop) {
    return hidden.get(prop) instanceof Value value && value.hasInteger() ? value.getInteger() : -1;
  }

  /** A store's metadata may be large. */
  public StoredBytes withoutStore() {
    return new StoredBytes(
        Map.copyOf(Maps.filterKeys(hidden, name -> !Chunks.describesStore(name))), content);
  }

  public Map<String, Value> storeProps() {
    return Maps.filterKeys(hidden, Chunks::describesStore);
  }

  /** Whether these are the chunks that its file's slot must hold, given that it has the note. */
  public boolean names(List<String> chunks) {
    if (!isInChunks()) {
      return chunks.isEmpty();
    }
    String hash = hidden.getOrDefault(Chunks.HASH, Value.getDefaultInstance()).getText();
    return chunks.size() == 1 && Chunks.hashIn(chunks.getFirst()).equals(hash);
  }
}
