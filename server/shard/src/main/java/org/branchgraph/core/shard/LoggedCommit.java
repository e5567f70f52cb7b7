package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.core.graph.Version;

/** A {@link Commit} as it is applied. Its records are a view of the log's bytes. */
public record LoggedCommit(
    int layer,
    long client,
    long sequence,
    int attempt,
    long stamp,
    int author,
    ByteString records,
    List<Version> contents,
    String message,
    long stage) {
  public static LoggedCommit of(Commit commit) {
    return new LoggedCommit(
        commit.getLayer(),
        commit.getClient(),
        commit.getSequence(),
        commit.getAttempt(),
        commit.getStamp(),
        commit.getAuthor(),
        commit.getRecords(),
        commit.getContentsList(),
        commit.getMessage(),
        commit.getStage());
  }
}
