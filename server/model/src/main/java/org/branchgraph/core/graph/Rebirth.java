package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Value;
import org.branchgraph.core.net.Protos;

/**
 * What a put leaves when it finds its entity collected. Readers see a new entity. Had the collector
 * come later the put would have been an update, so merges see it on top of the {@link Remains} of
 * the old body.
 *
 * <p>Two props with names that nobody uses say so. The <em>mark</em> is a removed prop, and so
 * shares the entity's fate unseen. The other is only ever remains, and has the old header.
 */
public final class Rebirth {
  /** How many {@link #keys} an entity has. */
  public static final int KEYS = 3;

  private static final String MARK = "\0put on remains";
  private static final String FORMER_HEADER = "\0header before put";

  private static final String REVIVAL = "\0revived by a merge";
  private static final String DOUBT = "\0revived, or made anew";
  private static final String REPLACEMENT = "\0created over an inherited one";
  private static final String DELETION = "\0deleted";

  private static final Value OF_NAMESAKE = Value.newBuilder().setFlag(true).build();

  private Rebirth() {}

  /** The keys of the header, the mark and the former header, whose versions the others take. */
  public static List<ByteString> keys(String id) {
    return List.of(Keys.header(id), mark(id), Keys.prop(id, FORMER_HEADER));
  }

  public static ByteString mark(String id) {
    return Keys.prop(id, MARK);
  }

  /** Another removed prop, which says that a merge has brought the entity back, and no user. */
  public static ByteString revival(String id) {
    return Keys.prop(id, REVIVAL);
  }

  public static boolean isRevival(ByteString key) {
    return key.equals(revival(Keys.entity(key)));
  }

  /** A third, which says that the {@link #revival} mark came from a copy that may have it wrong. */
  public static ByteString doubt(String id) {
    return Keys.prop(id, DOUBT);
  }

  public static boolean isDoubt(ByteString key) {
    return key.equals(doubt(Keys.entity(key)));
  }

  /**
   * A fourth, which says that a user has created the entity in a fork that had deleted an inherited
   * one of its id. Its header could else pass for the copy that a change of type makes.
   */
  public static ByteString replacement(String id) {
    return Keys.prop(id, REPLACEMENT);
  }

  public static boolean isReplacement(ByteString key) {
    return key.equals(replacement(Keys.entity(key)));
  }

  /**
   * A prop that is only ever remains, and says that the entity was deleted after it, or a link to
   * it, had been collected. Unlike a tombstone, it is copied and kept for as long as those remains
   * would be.
   */
  public static ByteString deletion(String id) {
    return Keys.prop(id, DELETION);
  }

  /**
   * The record under {@link #deletion}. It names a recent stamp, or a copy would skip a second one.
   *
   * @param wasCollected whether this very entity had been collected, and not only another of its id
   */
  public static Version deleted(String id, long stamp, boolean wasCollected) {
    return Remains.of(
        Records.of(deletion(id), wasCollected ? ByteString.EMPTY : OF_NAMESAKE.toByteString()),
        0,
        GlobalSnapshot.newBuilder().setStamp(stamp).build());
  }

  /** Takes what is stored under {@link #deletion}. All marks of release 0.4.1 say so. */
  public static boolean deletesCollected(Version mark) {
    return Remains.areIn(mark) && Remains.value(mark.getRemains()).isEmpty();
  }

  public static boolean isDeletion(ByteString key) {
    return Keys.part(key) == Part.PROP && key.equals(deletion(Keys.entity(key)));
  }

  public static boolean isFormerHeader(ByteString key) {
    return Keys.part(key) == Part.PROP && key.equals(Keys.prop(Keys.entity(key), FORMER_HEADER));
  }

  /** Whether these remains of a body's record are part of the entity that merges see. */
  public static boolean counts(Version remains, List<Version> stored) {
    if (!isMarked(stored)) {
      return isCollectedWith(remains, stored.getFirst());
    }
    Version former = stored.getLast();
    long writtenAt = Remains.writtenAt(remains);
    return !Remains.areIn(former)
        || (remains.getStamp() > firstWrittenAt(stored)
            && (writtenAt == 0 || writtenAt >= Remains.since(former.getRemains())));
  }

  /**
   * Whether they lie under a later entity that has been collected too. Under a new stamp they could
   * pass for its own, so nothing may write them again.
   */
  public static boolean areStale(Version remains, List<Version> stored) {
    return Remains.areIn(remains)
        && (Remains.areIn(stored.getFirst()) || isMarked(stored))
        && !isDeletion(remains.getKey())
        && !isFormerHeader(remains.getKey())
        && remains.getStamp() <= firstWrittenAt(stored);
  }

  /** When the header was written, or the first one under its puts; 0 if that is not known. */
  private static long firstWrittenAt(List<Version> stored) {
    if (!isMarked(stored)) {
      return Remains.writtenAt(stored.getFirst());
    }
    return Remains.areIn(stored.getLast()) ? former(stored).getFirstWrittenAt() : 0;
  }

  private static FormerHeader former(List<Version> stored) {
    return Protos.parse(FormerHeader.parser(), Remains.value(stored.getLast().getRemains()));
  }

  /**
   * A sweep clears the remains of an earlier entity of the id, but not those that its branch has
   * pruned. So a mirror or a chain of backups may still have them, beside the later header. They
   * were remains already when that was written, and differ from it in {@link Remains#since}, which
   * outlasts a new stamp. What a merge has hidden tells neither.
   */
  private static boolean isCollectedWith(Version remains, Version header) {
    if (!Remains.areIn(remains) || !Remains.areIn(header)) {
      return false;
    }
    long since = Remains.since(remains.getRemains());
    long headerSince = Remains.since(header.getRemains());
    return remains.getStamp() > Remains.writtenAt(header)
        && (since == headerSince || since == 0 || headerSince == 0);
  }

  /** The value of the header that merges see. */
  public static ByteString header(List<Version> stored) {
    ByteString own = Remains.uncollected(stored.getFirst()).getValue();
    if (!isMarked(stored) || !Remains.areIn(stored.getLast())) {
      return own;
    }
    Header both = Protos.parse(Header.parser(), former(stored).getHeader().concat(own));
    return Records.headerValue(both.getType(), both.getPropsList());
  }

  /** What a put writes besides the new entity, if the stored header is remains. */
  public static List<Version> records(String id, List<Version> stored) {
    Version header = stored.getFirst();
    FormerHeader kept =
        FormerHeader.newBuilder()
            .setHeader(header(stored))
            .setFirstWrittenAt(firstWrittenAt(stored))
            .build();
    Version former =
        Records.of(Keys.prop(id, FORMER_HEADER), kept.toByteString()).toBuilder()
            .setStamp(Remains.writtenAt(header))
            .build();
    return List.of(
        Records.of(mark(id), ByteString.EMPTY),
        Remains.of(former, Remains.since(header.getRemains()), Remains.sweep(header)));
  }

  /** A mark that was collected does not count for an entity that was created after it. */
  private static boolean isMarked(List<Version> stored) {
    Version header = stored.getFirst();
    Version mark = stored.get(1);
    return header.hasValue() ? mark.hasValue() : isCollectedWith(mark, header);
  }

  public static boolean isMark(ByteString key) {
    return Keys.part(key) == Part.PROP && key.equals(mark(Keys.entity(key)));
  }
}
