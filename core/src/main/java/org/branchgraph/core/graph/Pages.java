package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Lays pages of the same span over one another. */
public final class Pages {
  private Pages() {}

  /**
   * Where both have a record, the upper one's wins. The result ends where the shorter page does.
   */
  public static Page overlay(Page upper, Page lower) {
    if (upper.getVersionsCount() == 0 && upper.getResume().isEmpty()) {
      return lower;
    }
    ByteString resume = earlier(upper.getResume(), lower.getResume());
    List<Version> merged = new ArrayList<>(upper.getVersionsCount() + lower.getVersionsCount());
    int below = 0;
    for (Version above : upper.getVersionsList()) {
      for (; below < lower.getVersionsCount(); below++) {
        int order = Spans.ORDER.compare(lower.getVersions(below).getKey(), above.getKey());
        if (order > 0) {
          break;
        } else if (order < 0) {
          merged.add(lower.getVersions(below));
        }
      }
      merged.add(above);
    }
    merged.addAll(lower.getVersionsList().subList(below, lower.getVersionsCount()));
    if (!resume.isEmpty()) {
      merged.removeIf(version -> Spans.ORDER.compare(version.getKey(), resume) >= 0);
    }
    return Page.newBuilder().addAllVersions(merged).setResume(resume).build();
  }

  /** The first page followed by the one that was read from where it ended. */
  public static Page join(Page first, Page next) {
    return first.toBuilder()
        .addAllVersions(next.getVersionsList())
        .setResume(next.getResume())
        .build();
  }

  /** The page, ended early if it has more records than the limit. */
  public static Page cut(Page page, int limit) {
    if (page.getVersionsCount() <= limit) {
      return page;
    }
    return Page.newBuilder()
        .addAllVersions(page.getVersionsList().subList(0, limit))
        .setResume(page.getVersions(limit).getKey())
        .build();
  }

  public static Page withoutTombstones(Page page) {
    return retain(page, Version::hasValue);
  }

  /** What a fork sees of a layer that it inherits. */
  public static Page inheritable(Page page) {
    return retain(page, version -> !Keys.part(version.getKey()).isCollectors());
  }

  public static Page retain(Page page, Predicate<Version> wanted) {
    for (Version version : page.getVersionsList()) {
      if (!wanted.test(version)) {
        List<Version> kept = page.getVersionsList().stream().filter(wanted).toList();
        return Page.newBuilder().addAllVersions(kept).setResume(page.getResume()).build();
      }
    }
    return page;
  }

  private static ByteString earlier(ByteString resume, ByteString other) {
    return other.isEmpty() || (!resume.isEmpty() && Spans.ORDER.compare(resume, other) < 0)
        ? resume
        : other;
  }
}
