package dev.pulsecache.springshop;

import dev.pulsecache.spring.PulseCacheable;
import org.springframework.context.annotation.Profile;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@Profile("promotions")
@RestController
class PromotionsController {
  record Discount(String campaign, int cents) {}

  record Promotion(String campaign, int discountCents, int discountedCents) {}

  private final JdbcClient jdbc;
  private final CatalogClient catalog;

  PromotionsController(JdbcClient jdbc, CatalogClient catalog) {
    this.jdbc = jdbc;
    this.catalog = catalog;
  }

  @PulseCacheable(cacheAtCallers = true)
  @GetMapping("/promotions/{id}")
  Promotion getPromotion(@PathVariable int id) {
    int cents = catalog.getProduct(id).cents();
    Discount discount =
        jdbc.sql(
                """
                SELECT campaigns.name AS campaign, discounts.cents
                FROM discounts JOIN campaigns ON campaigns.id = discounts.campaign_id
                WHERE discounts.id = ?
                """)
            .param(id)
            .query(Discount.class)
            .single();
    return new Promotion(discount.campaign(), discount.cents(), cents - discount.cents());
  }

  @Transactional
  @PutMapping("/promotions/{id}")
  void setDiscount(@PathVariable int id, @RequestParam int cents) {
    jdbc.sql("UPDATE discounts SET cents = ? WHERE id = ?").params(cents, id).update();
  }
}
