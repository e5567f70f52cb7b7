package org.branchgraph.core.shard.load;

import com.google.protobuf.BoolValue;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.shard.LoadCommand;

/** The calls of a load. The slot is a shard's id, and all may be repeated. */
public final class LoadCalls {
  /** To any node, for all of its replicas that the rows concern. */
  public static final Method<DepositOffer, DepositReceipt> OFFER =
      new Method<>("load.offer", DepositOffer.parser(), DepositReceipt.parser());

  /** All offers go to one lane, which bounds how many of their rows the node holds. */
  public static final int OFFER_SLOT = 1;

  /** To the lane that has made an offer. Fails if that has been withdrawn. */
  public static final Method<DepositOffer, Deposit> FETCH =
      new Method<>("load.fetch", DepositOffer.parser(), Deposit.parser());

  /** To the leader. Fails with {@code CONFLICT} if the load has gone past that step. */
  public static final Method<LoadCommand, LoadAnswer> STEP =
      new Method<>("load.step", LoadCommand.parser(), LoadAnswer.parser());

  /** Has a voter fetch the runs that it lacks. False if no other has them. */
  static final Method<LoadQuestion, BoolValue> COMPLETE =
      new Method<>("load.complete", LoadQuestion.parser(), BoolValue.parser());

  static final Method<RowsRequest, RowsPage> ROWS =
      new Method<>("load.rows", RowsRequest.parser(), RowsPage.parser());

  static final Method<LoadQuestion, Tally> TALLY =
      new Method<>("load.tally", LoadQuestion.parser(), Tally.parser());

  private LoadCalls() {}
}
