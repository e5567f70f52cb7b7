package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.Committed;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Stretch;
import org.jspecify.annotations.Nullable;

/** The API's {@code Reply}, with its entities and links in the form that the user gets. */
final class Answer {
  /** A page of links. The cursor continues it, and is empty at the end. */
  record Links(List<Link> links, ByteString cursor) {
    static final Links NONE = new Links(List.of(), ByteString.EMPTY);
  }

  /** An entity, if it exists, and the first page of its links, if they were asked for. */
  record Found(@Nullable Entity entity, Links links) {}

  long id;
  long snapshot;
  String betterNode = "";
  int betterLane;
  List<Stretch> stretches = List.of();
  @Nullable Problem problem;
  @Nullable Committed committed;
  List<Found> found = List.of();
  ByteString scanCursor = ByteString.EMPTY;
  Links links = Links.NONE;
  IdPage ids = IdPage.getDefaultInstance();

  long stamp() {
    return committed == null ? 0 : committed.getStamp();
  }
}
