package org.branchgraph.server.bolt;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.transport.Lobby;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's socket, with a thread that reads its requests and one that answers them. */
final class Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int STRANGERS_MESSAGE_BYTES_MAX = 16 << 10;
  private static final int MESSAGE_BYTES_MAX = 64 << 20;
  private static final int READ_AHEAD = 16;
  private static final Duration SIGN_IN_TIME = Duration.ofSeconds(30);
  private static final Duration RENEWAL = Duration.ofSeconds(10);

  /** Drivers send no sign of life, and an open transaction holds up the collector. */
  private static final Duration SILENCE_MAX = Duration.ofMinutes(10);

  /**
   * @param request throws the {@link BoltFailure} of a message that could not be read
   */
  private record Arrival(Supplier<BoltRequest> request, Account memory) {}

  private static final Arrival END =
      new Arrival(() -> new BoltRequest(BoltRequest.GOODBYE, List.of()), Account.UNMETERED);

  private final Socket socket;
  private final BoltServer.Setting setting;
  private final Lobby<Connection> lobby;
  private final BlockingQueue<Arrival> arrivals = new ArrayBlockingQueue<>(READ_AHEAD);

  Connection(Socket socket, BoltServer.Setting setting, Lobby<Connection> lobby) {
    this.socket = socket;
    this.setting = setting;
    this.lobby = lobby;
  }

  /** Returns when the connection has ended. */
  void serve(Frontend frontend) {
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout((int) SIGN_IN_TIME.toMillis());
      Socket secured = setting.secure(socket);
      Wire wire = new Wire(secured.getInputStream(), secured.getOutputStream());
      try (Dialogue dialogue =
          new Dialogue(setting, frontend, wire, wire.agreeOnVersion(), this::hangUp)) {
        socket.setSoTimeout(0);
        converse(wire, dialogue);
      }
    } catch (IOException | InterruptedException over) {
      LOG.debug("A Bolt connection ends: {}", over.toString());
    } catch (RuntimeException bug) {
      LOG.error("A Bolt request failed", bug);
    } finally {
      hangUp();
    }
  }

  private void converse(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    Thread reader = Thread.startVirtualThread(() -> readAll(wire, dialogue));
    try {
      answerAll(wire, dialogue);
    } finally {
      hangUp();
      reader.interrupt();
      reader.join();
      arrivals.forEach(unanswered -> unanswered.memory().close());
    }
  }

  private void answerAll(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    while (true) {
      Arrival arrival = next(wire, dialogue);
      try (Account _ = arrival.memory()) {
        BoltRequest request = arrival.request().get();
        if (request.tag() == BoltRequest.GOODBYE) {
          return;
        }
        dialogue.answer(request);
      } catch (BoltFailure unreadable) {
        dialogue.refuse(unreadable);
      }
      if (dialogue.isSignedIn()) {
        lobby.leave(this);
      }
    }
  }

  private Arrival next(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    if (arrivals.isEmpty()) {
      wire.flush();
    }
    for (Duration silence = RENEWAL; ; silence = silence.plus(RENEWAL)) {
      Arrival arrival = arrivals.poll(RENEWAL.toMillis(), TimeUnit.MILLISECONDS);
      if (arrival != null) {
        return arrival;
      } else if (!dialogue.isSignedIn() && silence.compareTo(SIGN_IN_TIME) >= 0) {
        return END;
      } else if (dialogue.isInTransaction()) {
        if (silence.compareTo(SILENCE_MAX) >= 0) {
          return END;
        }
        dialogue.renew();
      }
    }
  }

  private void readAll(Wire wire, Dialogue dialogue) {
    try {
      try {
        while (true) {
          readOne(wire, dialogue);
        }
      } catch (IOException gone) {
        LOG.debug("A Bolt client has left: {}", gone.toString());
      } catch (RuntimeException bug) {
        LOG.error("A Bolt request could not be read", bug);
      }
      dialogue.abandon();
      arrivals.put(END);
    } catch (InterruptedException nobodyAnswers) {
      Thread.currentThread().interrupt();
    }
  }

  private void readOne(Wire wire, Dialogue dialogue) throws IOException, InterruptedException {
    Account memory = setting.heap().open();
    try {
      arrivals.put(new Arrival(read(wire, dialogue, memory), memory));
    } catch (IOException | InterruptedException | RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private Supplier<BoltRequest> read(Wire wire, Dialogue dialogue, Account memory)
      throws IOException {
    try {
      BoltRequest request =
          wire.read(
              () -> dialogue.isSignedIn() ? MESSAGE_BYTES_MAX : STRANGERS_MESSAGE_BYTES_MAX,
              bytes -> pay(memory, bytes));
      if (request.tag() == BoltRequest.RESET) {
        dialogue.interrupt();
      }
      return () -> request;
    } catch (BoltFailure refusal) {
      return () -> {
        throw refusal;
      };
    }
  }

  private void pay(Account memory, long bytes) {
    try {
      if (!memory.tryTake(bytes)) {
        throw setting.heap().shortage();
      }
    } catch (Failure noRoom) {
      throw BoltFailure.of(noRoom.toProblem());
    }
  }

  /** It closes the socket under any TLS, so it never waits. Any thread may call it. */
  void hangUp() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("A Bolt connection did not close: {}", e.toString());
    }
  }
}
