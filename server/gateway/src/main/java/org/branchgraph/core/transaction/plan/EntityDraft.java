package org.branchgraph.core.transaction.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PackedHeader;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.jspecify.annotations.Nullable;

/**
 * An entity as a plan's edits have left it so far. It is read once and then follows the plan's
 * writes, so an edit costs its own size, whatever the entity's. Values stay encoded.
 */
final class EntityDraft {
  private static final String UNLIKELY_NAME = "\0";

  private final Map<String, ByteString> created = new HashMap<>();

  /** By their records' keys. An empty value removes the prop. */
  private final Map<ByteString, ByteString> setSince = new HashMap<>();

  /** In a fork, the keys of those that it has written itself. */
  private final Set<ByteString> ownKeys = new HashSet<>(0);

  private final String id;
  private final long forkedAt;
  private @Nullable Version header;
  private ByteString headerProps = ByteString.EMPTY;
  private String type = "";
  private ByteString contentRef = ByteString.EMPTY;

  /**
   * @param forkedAt see {@link RecordSource#forkedAt}
   */
  EntityDraft(String id, long forkedAt) {
    this.forkedAt = forkedAt;
    this.id = id;
  }

  /** Follows a record of the entity that is read or written. */
  @SuppressWarnings("ReferenceEquality") // Its own header, which need not be decoded again.
  void apply(Version record) {
    switch (Keys.part(record.getKey())) {
      case HEADER -> {
        if (record != header) {
          replaceHeader(record);
        }
      }
      case PROP -> {
        setSince.compute(
            record.getKey(), (key, old) -> record.hasValue() ? record.getValue() : null);
        if (forkedAt != 0 && (record.getStamp() == 0 || record.getStamp() > forkedAt)) {
          ownKeys.add(record.getKey());
        }
      }
      case CONTENT -> contentRef = record.getValue();
      default -> {}
    }
  }

  private void replaceHeader(Version record) {
    PackedHeader packed = Records.packedHeader(record.getValue());
    created.clear();
    packed.getPropsList().forEach(prop -> created.put(prop.getName(), prop.getValue()));
    type = packed.getType();
    int typeBytes =
        type.isEmpty() ? 0 : CodedOutputStream.computeStringSize(Header.TYPE_FIELD_NUMBER, type);
    headerProps = record.getValue().substring(typeBytes);
    header = record.hasValue() ? record : null;
    if (header == null) {
      setSince.clear();
      contentRef = ByteString.EMPTY;
    }
  }

  boolean exists() {
    return header != null;
  }

  String type() {
    return type;
  }

  boolean isKept() {
    return setSince.containsKey(Keys.kept(id));
  }

  int propCount() {
    return created.size() + setSince.size();
  }

  /** Whether it is known to have the content that the value of such a record names. */
  boolean hasContent(ByteString ref) {
    return ref.equals(contentRef) && !(ref.isEmpty() && isReborn());
  }

  /** Merges may see props and content that this does not, unless a record removes them. */
  private boolean isReborn() {
    return setSince.containsKey(Rebirth.mark(id));
  }

  /** Empty if it has no such prop. */
  ByteString encoded(String prop) {
    return setSince.getOrDefault(Keys.prop(id, prop), created.getOrDefault(prop, ByteString.EMPTY));
  }

  /**
   * Whether a write would change nothing. A fork's first write makes even an equal value its own.
   */
  boolean has(String prop, Value value) {
    ByteString key = Keys.prop(id, prop);
    if (value.getSerializedSize() == 0 && isReborn()) {
      return ByteString.EMPTY.equals(setSince.get(key));
    } else if (value.getSerializedSize() > 0
        && forkedAt != 0
        && !(ownKeys.contains(key) && setSince.containsKey(key))) {
      return false;
    }
    ByteString present = encoded(prop);
    return present.size() == value.getSerializedSize()
        && Protos.parse(Value.parser(), present).equals(value);
  }

  /**
   * A record that changes nothing: one prop's as it is, which is nearly always a tombstone that
   * hides nothing. The header would not do, since the collector takes a fork's header for a new
   * entity.
   */
  Version unchangedRecord() {
    ByteString key = unchangedKey(id);
    ByteString value = setSince.get(key);
    return value == null ? Records.tombstone(key) : Records.of(key, value);
  }

  static ByteString unchangedKey(String id) {
    return Keys.prop(id, UNLIKELY_NAME);
  }

  /** Gives it the type, and returns the header to write, which shares the bytes of its props. */
  Version retype(String newType) {
    type = newType;
    ByteString value = Header.newBuilder().setType(type).build().toByteString().concat(headerProps);
    header = Records.of(Keys.header(id), value);
    return header;
  }
}
