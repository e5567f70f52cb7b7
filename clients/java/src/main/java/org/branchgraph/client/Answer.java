package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.Committed;
import org.branchgraph.api.ContentRange;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Problem;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Stretch;
import org.jspecify.annotations.Nullable;

/** The API's {@code Reply}, with its entities and links in the form that the user gets. */
final class Answer {
  /** A page of links. The cursor continues it, and is empty at the end. */
  record Links(List<Link> links, ByteString cursor) {
    static final Links NONE = new Links(List.of(), ByteString.EMPTY);
  }

  /** What differs from the links that the request named as held. */
  record Changes(List<Link> set, List<Link> removed) {}

  /** An entity, if it exists. If its links were asked for, their first page or else changes. */
  record Found(@Nullable Entity entity, Links links, @Nullable Changes changes) {}

  long id;
  long snapshot;
  int snapshotAgeMillis;
  boolean snapshotMayTrail;
  ByteString readSet = ByteString.EMPTY;
  String betterNode = "";
  int betterLane;
  List<Stretch> stretches = List.of();
  @Nullable Problem problem;
  @Nullable Committed committed;
  List<Found> found = List.of();
  ByteString scanCursor = ByteString.EMPTY;
  ByteString propsCursor = ByteString.EMPTY;

  /** Of the props that came without a value. */
  List<String> removedProps = List.of();

  Links links = Links.NONE;
  @Nullable LinksVersion linksVersion;
  QueryPage query = QueryPage.getDefaultInstance();
  @Nullable ContentRange content;
  IdPage ids = IdPage.getDefaultInstance();

  long stamp() {
    return committed == null ? 0 : committed.getStamp();
  }
}
