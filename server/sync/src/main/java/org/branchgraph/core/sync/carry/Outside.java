package org.branchgraph.core.sync.carry;

import com.google.protobuf.ByteString;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.core.runtime.Deadline;

/**
 * The host's way to other clusters and to repositories. Each method suspends the calling fiber, and
 * throws a {@link org.branchgraph.core.runtime.Failure} that says what was in the way.
 */
public interface Outside {
  /** Makes sure that the partner has lately answered to this token. */
  void reach(PartnerAccess partner, Deadline deadline);

  /** Tries the gateway first, if that is one of the partner's addresses. */
  ApplyResult apply(PartnerAccess partner, String gateway, ApplyRequest request, Deadline deadline);

  /** Makes sure that the repository is the one in which the caller has stored this pass. */
  void reach(RepositoryAccess repository, String passKey, Deadline deadline);

  void put(RepositoryAccess repository, String key, ByteString chunk, Deadline deadline);

  /** Reads no more than so many bytes. */
  ByteString get(RepositoryAccess repository, String key, int bytes, Deadline deadline);
}
