package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * Folds an entity's live records, in key order, without keeping its props: they go to a visitor, in
 * no particular order. So it can take an entity that is larger than memory. Lists stay {@linkplain
 * PackedLists packed}.
 */
public final class Body {
  private final Consumer<Prop> visitor;

  /** The header's props that no record has replaced so far. */
  private final Map<String, ByteString> created = new LinkedHashMap<>();

  private final EntityState.Builder rest = EntityState.newBuilder();
  private boolean exists;
  private long propBytes;
  private long propCount;

  public Body(Consumer<Prop> visitor) {
    this.visitor = visitor;
  }

  /** Returns false for a record that removes a prop which the entity would not have anyway. */
  public boolean add(Version record) {
    switch (Keys.part(record.getKey())) {
      case HEADER -> {
        PackedHeader header = Records.packedHeader(record.getValue());
        header.getPropsList().forEach(prop -> created.put(prop.getName(), prop.getValue()));
        rest.setType(header.getType());
        exists = true;
      }
      case PROP -> {
        return addProp(record);
      }
      case CONTENT -> {
        ContentRef content = Protos.parse(ContentRef.parser(), record.getValue());
        rest.setContentSize(content.getSize()).setContentHash(content.getHash());
      }
      default -> {}
    }
    return true;
  }

  private boolean addProp(Version record) {
    if (Keys.isKept(record.getKey())) {
      rest.setKept(true);
      return true;
    }
    String name = Keys.rest(record.getKey()).getFirst();
    boolean replaces = created.remove(name) != null;
    if (!record.getValue().isEmpty()) {
      visit(name, record.getValue());
    }
    return replaces || !record.getValue().isEmpty();
  }

  /** Visits the remaining props, and returns all but the props; null if there is no such entity. */
  public EntityState.@Nullable Builder finish() {
    created.forEach(this::visit);
    created.clear();
    return exists ? rest : null;
  }

  /** Of the props visited so far. */
  public PropsSize size() {
    return new PropsSize(propBytes, propCount);
  }

  private void visit(String name, ByteString value) {
    Prop prop = Records.packedProp(name, value);
    propBytes += PropsSize.bytesOf(prop);
    propCount++;
    visitor.accept(prop);
  }
}
