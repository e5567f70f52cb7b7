package org.branchgraph.core.merge;

import com.google.common.primitives.Longs;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.api.MergeRequest;

/**
 * A request's source. The stamp is part of the text so that earlier releases refuse it: they would
 * ignore a field of its own, and merge what was never reviewed.
 *
 * @param branch a name or a ref
 * @param at 0 for now
 */
record MergeSource(String branch, long at) {
  private static final Pattern WITH_STAMP = Pattern.compile("(.+)@([1-9][0-9]*)");

  static MergeSource of(MergeRequest request) {
    Matcher parts = WITH_STAMP.matcher(request.getSource());
    return parts.matches() && Longs.tryParse(parts.group(2)) instanceof Long stamp
        ? new MergeSource(parts.group(1), stamp)
        : new MergeSource(request.getSource(), 0);
  }
}
