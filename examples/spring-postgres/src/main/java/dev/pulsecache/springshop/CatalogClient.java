package dev.pulsecache.springshop;

import java.util.List;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;

@FeignClient(name = "catalog", url = "${shop.catalog-url}")
interface CatalogClient {
  record BrandView(String name) {}

  record ReviewView(int stars) {}

  record ProductView(
      int id, String description, int cents, BrandView brand, List<ReviewView> reviews) {}

  @GetMapping("/products/{id}")
  ProductView getProduct(@PathVariable int id);

  @PutMapping("/products/{id}")
  void setPrice(@PathVariable int id, @RequestParam int cents);
}
