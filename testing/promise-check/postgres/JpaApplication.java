package promisecheck;

import dev.pulsecache.spring.PulseCacheable;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Table;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** The counters of schema.sql as JPA entities, with an eager and a lazy association. */
@SpringBootApplication
public class JpaApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(JpaApplication.class, arguments);
  }
}

@Entity
@Table(name = "accounts")
class Account {
  @Id int id;
  long base;
  @ManyToOne Wallet wallet;
  @OneToMany(mappedBy = "account") List<Entry> entries;
}

@Entity
@Table(name = "wallets")
class Wallet {
  @Id long id;
  long amount;
}

@Entity
@Table(name = "entries")
class Entry {
  @Id long id;
  @ManyToOne(fetch = FetchType.LAZY) Account account;
}

@RestController
class CounterController {
  private final EntityManager entityManager;
  private final TransactionTemplate transactions;
  private final RestClient counters;

  CounterController(EntityManager entityManager, TransactionTemplate transactions, RestClient.Builder builder) {
    this.entityManager = entityManager;
    this.transactions = transactions;
    this.counters = builder.baseUrl("http://counters").build();
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/gateway/get_row", "/counters/get_row"})
  public long getRow(@RequestParam int key) {
    return entityManager.createQuery("SELECT base FROM Account WHERE id = :key", Long.class)
        .setParameter("key", key).getSingleResult();
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/gateway/get_total", "/counters/get_total"})
  public long getTotal(@RequestParam int key) {
    return transactions.execute(_ -> {
      Account account = entityManager.find(Account.class, key);
      return account.base + account.wallet.amount + account.entries.size();
    });
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/gateway/get_view", "/counters/get_view"})
  public long getView(@RequestParam int key) {
    return selectCounter("SELECT total FROM totals WHERE id = ?", key);
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping({"/gateway/get_level", "/counters/get_level"})
  public long getLevel(@RequestParam int key) {
    return selectCounter("SELECT base FROM levels WHERE shop = 1 AND item = ?", key);
  }

  @PulseCacheable
  @GetMapping("/gateway/get_range")
  public long getRange(@RequestParam int key) {
    return selectCounter("SELECT total FROM totals WHERE id >= ? ORDER BY id LIMIT 1", key);
  }

  @PulseCacheable
  @GetMapping("/gateway/{endpoint}_remote")
  public long getRemote(@PathVariable String endpoint, @RequestParam int key) {
    return callCounters(endpoint, key);
  }

  /** Hibernate flushes the changed entities only when the transaction commits. */
  @PostMapping("/gateway/{endpoint}")
  public long incrementCounter(@PathVariable String endpoint, @RequestParam int key, @RequestParam long id) {
    transactions.executeWithoutResult(_ -> {
      selectCounter("SELECT base FROM accounts WHERE id = ? FOR UPDATE", key);
      entityManager.createNativeQuery("INSERT INTO applied_writes VALUES (?)").setParameter(1, id).executeUpdate();
      Account account = entityManager.find(Account.class, key);
      switch (endpoint) {
        case "update_account" -> account.base++;
        case "update_wallet" -> account.wallet.amount++;
        case "replace_wallet" -> {
          var wallet = new Wallet();
          wallet.id = id;
          wallet.amount = account.wallet.amount + 1;
          entityManager.persist(wallet);
          account.wallet = wallet;
        }
        case "insert_entry" -> {
          var entry = new Entry();
          entry.id = id;
          entry.account = account;
          entityManager.persist(entry);
        }
        default -> throw new IllegalArgumentException("unknown endpoint " + endpoint);
      }
    });
    return callCounters("get_total", key);
  }

  @ExceptionHandler
  public ResponseEntity<Map<String, String>> handleException(Exception exception, HttpServletRequest request) {
    return ResponseEntity.status(request.getMethod().equals("POST") ? 504 : 503)
        .body(Map.of("detail", exception + ", caused by " + exception.getCause()));
  }

  private long selectCounter(String sql, int key) {
    return (Long) entityManager.createNativeQuery(sql, Long.class).setParameter(1, key).getSingleResult();
  }

  private long callCounters(String endpoint, int key) {
    return counters.get().uri("/counters/{endpoint}?key={key}", endpoint, key).retrieve().requiredBody(Long.class);
  }
}
