package dev.pulsecache.spring;

import static dev.pulsecache.spring.Requests.getBody;
import static dev.pulsecache.spring.Requests.readUncached;
import static dev.pulsecache.spring.Requests.sendGet;
import static dev.pulsecache.spring.Requests.waitForHit;
import static dev.pulsecache.spring.TestServices.back;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.persistence.EntityManager;
import java.util.List;
import org.hibernate.Session;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.security.core.context.SecurityContextHolder;
import org.springframework.security.core.context.SecurityContextImpl;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.ModelAttribute;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A hit leaves the open JPA session as the method would. */
@ExtendWith(TestServices.Extension.class)
class SessionTest {
  @RestController
  static class SessionController {
    private final EntityManager entities;

    SessionController(EntityManager entities) {
      this.entities = entities;
    }

    @PulseCacheable
    List<JpaController.City> findCities(int id) {
      return List.of(entities.find(JpaController.City.class, id));
    }

    /** Java code gets hits only for a primitive result. */
    @PulseCacheable
    boolean enableFilter() {
      entities.unwrap(Session.class).enableFilter("language").setParameter("code", "de");
      return true;
    }

    /** Loads an entity when the security context is first read. */
    @ModelAttribute
    void deferContext(@RequestParam int id) {
      SecurityContextHolder.setDeferredContext(
          () -> {
            entities.find(JpaController.City.class, id);
            return new SecurityContextImpl();
          });
    }

    @PulseCacheable
    @GetMapping("/session/deferred-context")
    String getCityName(@RequestParam int id) {
      return entities.find(JpaController.City.class, id).name
          + " "
          + SecurityContextHolder.getContext().getAuthentication();
    }
  }

  @RestController
  record CallerController(
      SessionController callee, EntityManager entities, TransactionTemplate transactions) {
    @GetMapping("/session/rename")
    void renameCity(@RequestParam int id, @RequestParam String name) {
      JpaController.City city = callee.findCities(id).getFirst();
      transactions.executeWithoutResult(_ -> city.name = name);
    }

    @GetMapping("/session/filter")
    List<String> listNotes() {
      callee.enableFilter();
      return entities.createQuery("select text from Note", String.class).getResultList();
    }
  }

  private static void runSql(String sql) {
    back.getBean(JdbcClient.class).sql(sql).update();
  }

  @Test
  void storesModificationOfReturnedEntity() {
    runSql("INSERT INTO city VALUES (50, 'Old')");
    waitForHit(back, "/price");
    for (String name : List.of("Old", "Old", "Old", "Old", "New")) {
      sendGet(back, "/session/rename?id=50&name=" + name);
    }
    assertThat(
            back.getBean(JdbcClient.class)
                .sql("SELECT name FROM city WHERE id = 50")
                .query(String.class)
                .single())
        .isEqualTo("New");
  }

  @Test
  void givesAdviceTheManagedEntityOnEveryCall() {
    assertThat(readUncached("managed_entity", back, "/owners/3/authorized")).contains("Owner 3");
  }

  @Test
  void enablesFilterOnEveryCall() {
    readUncached("side_effect", back, "/session/filter", "Jpa-Tenant", "a");
    for (int index = 0; index < 5; index++) {
      assertThat(getBody(back, "/session/filter", "Jpa-Tenant", "a")).isEqualTo("[\"a-de\"]");
    }
  }

  @Test
  void doesNotCacheEntityThatKeyComputationLoaded() {
    String target = "/session/deferred-context?id=51";
    runSql("INSERT INTO city VALUES (51, 'Old')");
    for (String name : List.of("First", "Second", "Third")) {
      runSql("UPDATE city SET name = '" + name + "' WHERE id = 51");
      for (int index = 0; index < 4; index++) {
        assertThat(getBody(back, target)).isEqualTo(name + " null");
      }
    }
  }
}
