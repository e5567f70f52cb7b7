package org.branchgraph.core.transaction.plan;

import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.Check;
import org.jspecify.annotations.Nullable;

/** What a plan knows of one entity that its edits name. */
final class Subject {
  final String id;

  /** Whether it must exist before the commit; null if that is not for a check to say. */
  @Nullable Boolean expected;

  /** Whether it exists after the edits so far, if they tell. */
  @Nullable Boolean exists;

  /** Whether the last edit that created it gave it any props. */
  boolean createdWithProps;

  /** A read has shown that no layer has its id, so nothing inherited need be looked up. */
  boolean isUnstored;

  private boolean getsProps;
  private long propBytes;

  Subject(String id) {
    this.id = id;
  }

  void addPropBytes(long bytes) {
    getsProps = true;
    propBytes += bytes;
  }

  /** If it gets props, at least the bytes of its records that were written or read. */
  long propBytes() {
    return propBytes;
  }

  /** Whether the props that the plan has written or read are large enough to need measuring. */
  boolean hasLargeProps() {
    return propBytes > Limits.PROPS_SAFE_BYTES;
  }

  /** Whether the plan leaves it with a new header that has props, and may hide an inherited one. */
  boolean mayReplaceInherited() {
    return createdWithProps && !isUnstored && Boolean.TRUE.equals(exists);
  }

  /** What its {@link #check} must know of the inherited layers. */
  Span inheritedSpan() {
    return Spans.entity(id, Part.HEADER, isSetBlindly() ? Part.PROP : Part.HEADER);
  }

  /**
   * If it {@link #isSetBlindly} and the check has no room, its props must be measured.
   *
   * @param inheritedBytes what the inherited layers have in the span
   */
  Check.Builder check(Span span, boolean isInherited, long inheritedBytes) {
    Check.Builder check =
        Check.newBuilder()
            .setKey(span.getFrom())
            .setExists(Boolean.TRUE.equals(expected))
            .setInherited(isInherited);
    long room = Limits.PROPS_SAFE_BYTES - inheritedBytes - propBytes;
    return isSetBlindly() && room >= 0 ? check.setRoom((int) room) : check;
  }

  /** Whether it gets props although the plan has not seen those that it has. */
  boolean isSetBlindly() {
    return getsProps && expected != null && expected;
  }
}
