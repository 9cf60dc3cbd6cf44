package dev.pulsecache.springshop;

import dev.pulsecache.postgres.Dependency;
import dev.pulsecache.spring.PulseCache;
import dev.pulsecache.spring.PulseCacheable;
import org.springframework.context.annotation.Profile;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@Profile("catalog")
@RestController
class CatalogController {
  record Product(int id, String description, int cents) {}

  private final JdbcClient jdbc;

  CatalogController(JdbcClient jdbc) {
    this.jdbc = jdbc;
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/products/{id}")
  ResponseEntity<Product> getProduct(@PathVariable int id) {
    var query = jdbc.sql("SELECT * FROM products WHERE id = ?").param(id).query(Product.class);
    return ResponseEntity.of(
        PulseCache.runQuery(Dependency.onRows("products", "id", id), query::optional));
  }

  @Transactional
  @PutMapping("/products/{id}")
  void setPrice(@PathVariable int id, @RequestParam int cents) {
    jdbc.sql("UPDATE products SET cents = ? WHERE id = ?").params(cents, id).update();
  }
}
