package dev.pulsecache.spring;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.CacheNamespace;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.SqlSession;
import org.apache.ibatis.session.SqlSessionFactory;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Reads the price through each kind of cache, on each kind of thread. */
@RestController
class InnerCacheController implements AutoCloseable {
  interface PlainMapper {
    @Select("SELECT cents FROM prices WHERE id = 1")
    String selectPrice();
  }

  @CacheNamespace
  interface CachingMapper {
    @Select("SELECT cents FROM prices WHERE id = 1")
    String selectPrice();
  }

  private final SqlSessionFactory sessions;
  private final Cache springCache = new ConcurrentMapCache("prices");
  private final LoadingCache<Integer, String> caffeineCache =
      Caffeine.newBuilder().build(_ -> readPrice("none"));
  private final ExecutorService pool = Executors.newFixedThreadPool(2);
  private final ExecutorService scheduledPool = Executors.newScheduledThreadPool(1);

  InnerCacheController(DataSource dataSource) {
    var configuration =
        new Configuration(new Environment("test", new JdbcTransactionFactory(), dataSource));
    configuration.addMapper(PlainMapper.class);
    configuration.addMapper(CachingMapper.class);
    sessions = new SqlSessionFactoryBuilder().build(configuration);
  }

  @PulseCacheable
  @GetMapping("/inner/{thread}/{cache}")
  String readOnThread(@PathVariable String thread, @PathVariable String cache) throws Exception {
    Callable<String> read = () -> readPrice(cache);
    return switch (thread) {
      case "common-pool" -> CompletableFuture.supplyAsync(() -> readPrice(cache)).join();
      case "pool" -> pool.submit(read).get();
      case "scheduled-pool" -> scheduledPool.submit(read).get();
      case "virtual" -> {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
          yield executor.submit(read).get();
        }
      }
      case "new" -> {
        var task = new FutureTask<>(read);
        new Thread(task).start();
        yield task.get();
      }
      default -> read.call();
    };
  }

  private String readPrice(String cache) {
    try (SqlSession session = sessions.openSession(true)) {
      return switch (cache) {
        case "spring" -> springCache.get(1, () -> readPrice("none"));
        case "caffeine" -> caffeineCache.get(1);
        case "mybatis" -> session.getMapper(CachingMapper.class).selectPrice();
        default -> session.getMapper(PlainMapper.class).selectPrice();
      };
    }
  }

  @Override
  public void close() {
    pool.close();
    scheduledPool.close();
  }
}
