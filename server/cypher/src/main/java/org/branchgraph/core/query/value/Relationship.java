package org.branchgraph.core.query.value;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Link;
import org.jspecify.annotations.Nullable;

/** A link. Two are equal if they have the same name and life. */
public final class Relationship {
  private final NodeValue source;
  private final String type;
  private final NodeValue target;
  private String key;
  private ByteString storedProps;

  /** How many links of that name the query deleted before it made this one. */
  private int life;

  /** Present while the key and the props have not been read. */
  private @Nullable Supplier<Relationship> whole;

  public Relationship(
      NodeValue source, String type, NodeValue target, String key, ByteString storedProps) {
    this.source = source;
    this.type = type;
    this.target = target;
    this.key = key;
    this.storedProps = storedProps;
  }

  /** One that is read only if its key or props are asked for. */
  public Relationship(
      NodeValue source, String type, NodeValue target, Supplier<Relationship> whole) {
    this(source, type, target, "", ByteString.EMPTY);
    this.whole = whole;
  }

  /** A new link under the name of this one. */
  public Relationship successor() {
    Relationship next = new Relationship(source, type, target, key(), ByteString.EMPTY);
    next.life = life + 1;
    return next;
  }

  public NodeValue source() {
    return source;
  }

  public String type() {
    return type;
  }

  public NodeValue target() {
    return target;
  }

  public String key() {
    read();
    return key;
  }

  /** Encoded, and without the query's own changes. */
  public ByteString storedProps() {
    read();
    return storedProps;
  }

  private void read() {
    if (whole != null) {
      Relationship link = whole.get();
      key = link.key;
      storedProps = link.storedProps;
      whole = null;
    }
  }

  public NodeValue otherEnd(NodeValue end) {
    return end.equals(source) ? target : source;
  }

  /** The link without its props. */
  public Link.Builder name() {
    return Link.newBuilder()
        .setSource(source.id())
        .setType(type)
        .setTarget(target.id())
        .setKey(key());
  }

  /** Its four names as a JSON array, which no other link shares. */
  public String elementId() {
    return Stream.of(source.id(), type, target.id(), key())
        .map(name -> '"' + name.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "[", "]"));
  }

  /** One of its ends is nearly always shared with what it was reached from. */
  public long bytes() {
    long chars =
        Math.max(source.id().length(), target.id().length()) + type.length() + key.length();
    return 5 * Meter.OBJECT_BYTES + Character.BYTES * chars + storedProps.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Relationship link
        && life == link.life
        && source.equals(link.source)
        && target.equals(link.target)
        && type.equals(link.type)
        && key().equals(link.key());
  }

  @Override
  public int hashCode() {
    return ((source.hashCode() * 1_000_003 + target.hashCode()) * 31 + type.hashCode()) * 31
        + key().hashCode()
        + life;
  }
}
